# One cut link failed every append

**Found.** By the core tester. With only the link between the first replica and one storage node cut, appends gave "128
placement groups await repair".

**Cause.** The publisher kept asking the replica that could not reach the node.

**Fix.** It asks the next replica after an answer with under-replicated groups or an incomplete audit.

**Test.** `tests/unit/test_cluster_limits.py::test_append_asks_another_replica_than_one_that_is_cut_off`.

**A cut between two storage nodes**, one of which restarts, is [F302](bug-F302-cut-storage-link-blocks-appends.md).

Any tester, reviewer or developer that this file credits was a model.
