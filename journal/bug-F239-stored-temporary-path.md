# F239: a stored temporary path gave fill values in the next run

**Found by** the tester of the clients. A run beside another of its version wrote an HDF5 virtual dataset over the version's files. The next run summed it
to 0, with status 0. A regression of F48's fix.

**Cause.** The temporary path was absent after its run.

**Fix.** It lies beside the version's path, is never reused, and becomes a symlink to that path ([F188](bug-F188-stored-path-vanishes.md)).

**Test.** `integration/test_concurrent_runs.py::test_temporary_path_leads_to_the_version_in_a_later_run`.

**Remaining.** The symlink exists only on that machine, until `/tmp` is cleaned, and not for a run in a namespace.
