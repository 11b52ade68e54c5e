# One cut link failed every append

**Found.** By the core tester. With only the link between the first replica and one storage node cut, appends gave "128
placement groups await repair".

**Cause.** The publisher kept asking the replica that could not reach the node.

**Fix.** It asks the next replica after an answer with under-replicated groups or an incomplete audit.

**Test.** `tests/unit/test_cluster_limits.py::test_append_asks_another_replica_than_one_that_is_cut_off`.

**A cut between two storage nodes.** The core tester found that appends wait if one of the two also restarts, since it cannot reconcile. That is
as promised: a returning node is not counted until it has reconciled, and an append needs two replicas of every group.
