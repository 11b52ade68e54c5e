# F504: with three copies, added nodes free no space

**Found by** a model tester, at 2fda4512. 153 groups stayed migrating.

**Cause.** A group settled only with three reconciled owners, and a full node could not be the third.

**Fix.** [Migrations beside a full node](../full-disks.md#migrations-beside-a-full-node).

**Test.** `tests/faults/test_full_disks.py::test_added_nodes_relieve_a_cluster_whose_disks_have_filled_in_turn`
