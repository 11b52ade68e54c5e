# F501: a lost disk leaves the cluster full after its replacement

**Found by** a model tester, at 2fda4512. At 85%, five of six nodes stayed full.

**Cause.** Full substitutes stayed owners, so they never deleted their copies.

**Fix.** [Migrations beside a full node](../full-disks.md#migrations-beside-a-full-node).

**Test.** `tests/faults/test_full_disks.py::test_cluster_that_a_repair_has_filled_recovers_with_a_new_disk`
