# F499: a full machine is not copied to a new one

**Found by** a model tester, at 2fda4512. The new node got 23 to 26 of 1,024 chunks, and the status showed no risk.

**Cause.** A group whose sources were all full homes was deferred, even if its homes had changed.

**Fix.** A changed home always migrates, so the status is degraded until both machines have each chunk. [Migrations beside a full node](../full-disks.md#migrations-beside-a-full-node).

**Test.** `tests/unit/test_migration.py::test_groups_of_one_full_machine_migrate_to_a_second_machine`
