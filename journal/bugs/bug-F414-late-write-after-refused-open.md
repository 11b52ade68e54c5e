# F414: a late write was kept after a refused late open

**Found by** the tester of the mount's fixes. While the cluster was paused, a background step skipped a subject that raised `AdmissionError`. `pinch save` published 0 for 3000.

**Cause.** The fix of F390 told the mount server of failures, but not of refusals.

**Fix.** It tells of both.

**Test.** `tests/integration/test_late_writes.py::test_no_late_write_follows_a_refused_late_open`.

**Cost.** A background step that handles a refusal after its run's end, by opening with other options, also gets `EROFS`, with a notice.

Any tester, reviewer or developer that this file credits was a model.
