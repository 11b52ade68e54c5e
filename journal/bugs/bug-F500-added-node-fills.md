# F500: a node that is added to a full cluster fills too

**Found by** a model tester, at 2fda4512. The migration never ended, and publishes failed.

**Cause.** The only node with space was an owner of every group, and copied each migrating one whole.

**Fix.** [Migrations beside a full node](../full-disks.md#migrations-beside-a-full-node).

**Test.** `tests/unit/test_migration.py::test_migration_ends_in_a_nearly_full_cluster`
