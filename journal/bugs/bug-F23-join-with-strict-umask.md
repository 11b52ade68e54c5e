# F23: `node join` under a strict umask installed a node that could not start

**Found by** the operator tester.

**Cause.** `/etc/pinch` and the directories above a data directory got root's umask, so the node's user could not enter them.

**Fix.** Directories that `join` creates above the node's own have the mode 755, and a rerun corrects `/etc/pinch`.

**Test.** `integration/test_node_provisioning.py::test_join_creates_directories_that_the_nodes_user_can_enter`.

Any tester, reviewer or developer that this file credits was a model.
