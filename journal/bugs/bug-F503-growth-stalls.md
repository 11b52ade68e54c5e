# F503: the growth of a full cluster stalls

**Found by** a model tester, at 2fda4512. About 50 groups stayed migrating at 0 B/s.

**Cause.** The node that filled last stayed an owner of every group, and had no room to copy them.

**Fix.** [Migrations beside a full node](../full-disks.md#migrations-beside-a-full-node).

**Test.** `tests/unit/test_migration.py::test_migration_ends_in_a_nearly_full_cluster`
