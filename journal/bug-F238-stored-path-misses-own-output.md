# F238: a stored path found the run's own earlier output absent

**Found by** the tester of the clients. A run continued an output directory beside another run of the version, and summed an HDF5 virtual dataset over its
earlier files to 0, with status 0. A regression of F48's fix.

**Cause.** The stored path led into the other run's mount. A failed lookup failed no run, and the kernel cached it.

**Fix.** The absence is not cached, and fails a run whose own mount has the name ([F188](bug-F188-stored-path-vanishes.md)).

**Test.** `integration/test_concurrent_runs.py::test_stored_path_to_a_changed_entry_fails_the_run`.

**Cost.** That run exits with 69, where 820a07a gave the answer. Mounting it on its earlier path would not help the task that had the version's path, and
would interrupt other runs that follow the symlink there. One `--mount-path` for each output directory gives the answer.
