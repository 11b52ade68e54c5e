# The audit ended the replicas that awaited a restore

**Found.** By the operator and core testers. With one surviving disk and more than about 15 s between the bootstrap and `pinch
metadata restore`, replicas exited with `IndexError` until no quorum was left.

**Cause.** Such a catalog has versions but no placement. The audit looked up a group in it, and an unexpected exception in a
periodic task ended the process.

**Fix.** The audit refuses a catalog without a placement, and the status names the missing restore. A periodic task [survives any
exception](bug-F6-deep-manifest.md).

**Test.** `tests/unit/test_audit_logic.py::test_audit_of_a_catalog_without_a_placement_has_no_result`.
It fails when the audit's check of the placement is removed.

Any tester, reviewer or developer that this file credits was a model.
