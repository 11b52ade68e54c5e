# F390: a late write was kept after the failure of a handle that was opened late

**Found by** the tester of the mount's fixes. A variant of [F359](bug-F359-late-write-after-failed-handle-read.md): `save` published 0 for 3000.

**Cause.** After the run's end, the process starts its own agent, and told no mount server of its failure.

**Fix.** It tells the server of each run in `PINCH_RUNS`.

**Test.** `tests/integration/test_late_writes.py::test_no_late_write_follows_a_failure_of_a_handle_that_is_opened_late`.

Any tester, reviewer or developer that this file credits was a model.
