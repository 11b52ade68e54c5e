# F238: a stored path found the run's own earlier output absent

**Found by** the tester of the clients. A run continued an output directory beside another run of the version, and summed an HDF5 virtual dataset over its
earlier files to 0, with status 0. A regression of F48's fix.

**Cause.** The stored path led into the other run's mount. A failed lookup failed no run, and the kernel cached it.

**Fix.** The absence is not cached, and fails a run whose own mount has the name ([F188](bug-F188-stored-path-vanishes.md)).

**Test.** `integration/test_concurrent_runs.py::test_stored_path_to_a_changed_entry_fails_the_run`.

**Cost.** That run exits with 69, where 820a07a gave the answer. Mounting it on its earlier path would not help the task that had the version's path, and
would interrupt other runs that follow the symlink there. One `--mount-path` for each output directory gives the answer.

## Attempts

Each was built, and run with a continued output directory beside a run that had the version's path.

| Attempt | Result |
| --- | --- |
| The path's server answers the lookup of a name that only the reader's mount has with an uncached symlink into that mount | `cat` gave the file. But `stat` gave "69 symbolic link" for a file of 4 bytes, and `find -type f` nothing, both with status 0. If both runs had the name, as the tasks of an array do, the status was still 69 |
| The continuing run's analysis gets a mount namespace, with its own mount bound over the version's path | All of those gave the local answer. But `/tmp` propagated no mounts, as in any container, so the analysis found the files under a later run's path absent, with status 0. Without root, it also needs a user namespace, in which `sudo` and `ssh` fail depending on other runs |
| In place of the symlink, the path's server forwards `stat`, `open` and `read` of such a file to the reader's mount | The expected failure passed, and `stat` gave the size. But the file then has two page caches: a run that mapped it under the stored path, and wrote `LATER` under its own `{data}`, still read `early` from the mapping, with status 0 in place of 69. If both runs had the name, the status was still 69 |

Equal names, the common case, cannot be forwarded: the kernel has one directory entry for a name, and replacing it for each caller detaches the working directory of the run that owns the path.

`tests/faults/test_mount_limits.py::test_continued_run_reads_its_earlier_output_under_a_stored_path` is the expected failure.

Any tester, reviewer or developer that this file credits was a model.
