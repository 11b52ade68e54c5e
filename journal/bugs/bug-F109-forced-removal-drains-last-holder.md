# A forced removal let the last holder be drained

**Found.** By the operator tester. With two nodes down and one of them removed by force, the other became `drained`, and could
be removed with the only copies of their chunks.

**Cause.** As in [the append after a forced removal](bug-F8-forced-removal.md): the empty new owner saw one silent holder and no
damaged one, and counted as reconciled.

**Fix.** The same. The new owner now waits for the silent holder.

**Test.** `tests/faults/test_unknown_health.py::test_forced_removal_keeps_a_silent_last_holder`.

Any tester, reviewer or developer that this file credits was a model.
