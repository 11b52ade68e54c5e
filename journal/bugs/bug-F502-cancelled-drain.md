# F502: a cancelled drain fills every disk

**Found by** a model tester, at 2fda4512. At 85%, all four nodes became full.

**Cause.** The cancellation drew new homes at random.

**Fix.** A node below its share first gets the groups that it still holds. [Migrations beside a full node](../full-disks.md#migrations-beside-a-full-node).

**Test.** `tests/unit/test_migration.py::test_cancelled_drain_restores_the_homes`
