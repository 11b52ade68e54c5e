# Nodes that had never run stopped repair

**Found.** By the operator tester. After `node add` of three nodes to three, the death of one running node was not repaired, and
publishes failed.

**Cause.** No copies are placed while most nodes are dead, and the added ones counted as dead.

**Fix.** A node that holds no group and has never reported its machine does not count.

**Test.** `tests/unit/test_cluster_limits.py::test_nodes_that_have_never_run_do_not_stop_a_repair`.

Any tester, reviewer or developer that this file credits was a model.
