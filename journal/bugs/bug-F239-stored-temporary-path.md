# F239: a stored temporary path gave fill values in the next run

**Found by** the tester of the clients. A run beside another of its version wrote an HDF5 virtual dataset over the version's files. The next run summed it
to 0, with status 0. A regression of F48's fix.

**Cause.** The temporary path was absent after its run.

**Fix.** It lies beside the version's path, is never reused, and becomes a symlink to that path ([F188](bug-F188-stored-path-vanishes.md)).

**Test.** `integration/test_concurrent_runs.py::test_temporary_path_leads_to_the_version_in_a_later_run`.

**Remaining.** The symlink exists only on that machine, until `/tmp` is cleaned. Runs in a namespace do not need it ([F323](bug-F323-namespace-temporary-path-gives-absent-files.md)).
It cannot be removed by Pinch, so each concurrent run leaves one.

## Attempts

The lookup of an absent path in `/tmp` reaches no process, so the name must exist beforehand, and must therefore be one of a fixed set. That was built: each run created 256 symlinks to the
version's path, and a concurrent run exchanged the first free one for its mount point. A stored path then worked after its symlink had been deleted.

But a name is then reused. The stored path led into the mount of an unrelated task, and after the kill of that task's server the reader found its file absent, with status 0
([F188](bug-F188-stored-path-vanishes.md)). Today that path is a symlink to the version's, which survives kills. A cancelled task is commoner than a cleaned `/tmp`, so it was not kept.

`tests/faults/test_mount_limits.py::test_temporary_path_leads_to_the_version_after_tmp_is_cleaned` is the expected failure.

Any tester, reviewer or developer that this file credits was a model.
