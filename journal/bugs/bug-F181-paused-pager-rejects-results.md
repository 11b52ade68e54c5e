# F181: a successful run failed when its pager was paused for 5 minutes

**Found by** the tester of the worker's limits, as a regression of [F90](bug-F90-process-limits.md). Under `pinch run ... 2>&1 | less`, the status was 69 and the results moved to `failed-*`.

**Cause.** The mount server blocked on the full pipe while it printed "output is in ...". The hang detector took every sleep for a hang.

**Fix.** A helper shares standard error with the launcher, so the detector counts no time while `poll` says that a write to it would block. A stopped helper is still killed.
Dropping the notice instead would lose the location of the output.

**Test.** `unit/test_hang_detector.py::test_blocked_write_to_standard_error_is_no_hang`, and the script `worker_paused_pager_rejects_results`.

**Cost.** A deadlock is detected only once standard error is writable again. The launcher could not have printed its summary before that.

Any tester, reviewer or developer that this file credits was a model.
