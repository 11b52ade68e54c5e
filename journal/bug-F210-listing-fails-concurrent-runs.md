# F210: `du` over an ended run's mount failed concurrent runs

**Found by** the tester of the mount's fixes. Rank 3, and a regression of F193's fix.

**Cause.** Any open of a file or directory there by a process outside a run counted as a standing worker's, on behalf of a concurrent run.

**Fix.** Only an entry that differs from the version counts. A listing counts only if its process has opened a file in the mount, or has
listed a directory while the run lasted. `du`, `find` and `ls` do neither.

**Test.** `faults/test_scripts.py` (`du_fails_concurrent_runs`) and `integration/test_concurrent_runs.py::test_listing_by_a_new_process_fails_no_run`.

**Remaining.** `cat` or `grep -r` on a changed file there cannot be told from a worker, and fails those runs. A worker that first touches the
mount after its run's end, and only lists it or calls `stat`, is not noticed.
