# A standing worker gave a later run an earlier run's changes

Found by the runs tester. A dask worker kept the first run's mount on the version's path, and followed a stored path there
for the second run: 3,500 instead of 7,000, with status 0.

**Cause.** A process outside any run cannot be attributed to one.

**Fix.** When such a process opens or reads an entry that differs from the version, or looks up a deleted one, the server replaces a token in the
file of path locks. Each dependent of the path compares the token at its end, and exits with 69. While the mount's run lasts, only paths of the
version count. Such a process gets direct I/O, so that its reads through a kept descriptor are seen. The pages of a kept mapping are dropped every 0.1 s.

**Test.** `tests/integration/test_default_paths.py::test_standing_worker_passes_on_no_changes_of_an_ended_run`, and in `test_concurrent_runs.py`
`test_standing_worker_passes_on_no_changes_of_a_concurrent_run` and `test_standing_worker_passes_on_no_changes_in_an_open_file`.

**Cost.** An unrelated outside reader of those entries fails the dependents too, as does the first run's own worker on a changed file of the version.

**Remaining.** While the first run lasts, a worker that reads one of its new files fails nothing (`tests/faults/test_mount_limits.py`). The server gets the same
requests whichever run it works for, so counting them would fail every run beside one that has a standing cluster read its output, or whose log
the user follows.

## Attempts

Counting every outside read of a new file made `tests/faults/test_mount_limits.py::test_standing_worker_passes_on_no_new_file_of_a_concurrent_run` pass.
But `tail` on one run's log then gave an unrelated concurrent run status 69.

## Proof

A worker that reads `PATH/new` for the path's run, which is right, sends the same requests from the same process as one that reads it for a concurrent run. Any rule either serves both or fails the
concurrent run in both. Requiring that run to have the same name does not separate them, since the tasks of an array write the same names.

Any tester, reviewer or developer that this file credits was a model.
