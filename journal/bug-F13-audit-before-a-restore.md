# The audit crashed the replicas while they waited for a restore

**Found.** By the operator and core testers. With one surviving disk, and over 15 s between steps 2 and 3 of the runbook, the replicas exited
with `IndexError` until no quorum was left.

**Cause.** Such a catalog has versions but no placement. The audit looked up their chunks' owners, and an unexpected exception in a periodic
task ended the process.

**Fix.** The audit fails with a message that names `pinch metadata restore`. Since [F6](bug-F6-deep-manifest.md), a periodic task survives any exception.

**Test.** `tests/unit/test_audit_logic.py::test_periodic_task_survives_an_unexpected_exception` covers the survival.
