# F210: `du` over an ended run's mount failed concurrent runs

**Found by** the tester of the mount's fixes. Rank 3, and a regression of F193's fix.

**Cause.** Any open of a file or directory there by a process outside a run counted as a standing worker's, on behalf of a concurrent run.

**Fix.** Only an entry that differs from the version counts. A listing counts only if its process has opened a file in the mount, or has
listed a directory while the run lasted. `du`, `find` and `ls` do neither.

**Test.** `faults/test_scripts.py` (`du_fails_concurrent_runs`) and `integration/test_concurrent_runs.py::test_listing_by_a_new_process_fails_no_run`.

**Remaining.** `cat` or `grep -r` on a changed file there cannot be told from a worker, and fails those runs. A worker that first touches the
mount after its run's end, and only lists it or calls `stat`, is not noticed.

`tests/faults/test_mount_limits.py::test_search_of_a_changed_file_fails_no_concurrent_run` is the expected failure for `grep -r`, and
`test_worker_that_opens_no_file_passes_on_no_change_of_an_ended_run` there for such a worker.

## Attempts

`_check_outside_use` ignored a process that has no socket, since a dask worker has one and `grep` has none. The expected failure passed. But
`tests/integration/test_default_paths.py::test_standing_worker_passes_on_no_changes_of_an_ended_run[True-True]` failed: a worker that takes tasks through pipes
read the other run's change, and the run exited with 0. That trades a refusal for a wrong answer, so it was not kept.

## Proof

A worker that only lists or calls `stat` sends the requests of `du` and `ls -l`: LOOKUP, GETATTR, OPENDIR and READDIRPLUS, from a process outside any run. Counting them is this bug again.
The test for a socket, above, would not separate them either, since a worker may have none.

Any tester, reviewer or developer that this file credits was a model.
