# `verify` reported chunks that had moved as lost

**Found.** By the operator tester. A drain during `verify` gave thousands of `lost` chunks and status 69 on a healthy cluster.

**Cause.** It used the placement of its start, and former owners answer "missing" after their handoff.

**Fix.** It fetches the placement again, and asks the current holders about each problem whose group has changed.

**Test.** `tests/faults/test_unknown_health.py::test_verification_follows_chunks_that_move_meanwhile`.

Any tester, reviewer or developer that this file credits was a model.
