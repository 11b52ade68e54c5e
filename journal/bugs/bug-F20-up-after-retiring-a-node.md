# F20: `cluster up` failed for good after a node was retired

**Found by** the operator tester, with the runbook's five commands.

**Cause.** `up` started every node in `cluster.json`, and the retired one had no node directory.

**Fix.** `up` omits a storage node whose node directory is deleted. The entry stays, so `down` still stops its process, its name is not reused, and a directory that is put back starts again.

**Test.** `integration/test_node_provisioning.py::test_up_omits_a_retired_node`, and the script `removed_node_breaks_cluster_up`.

Any tester, reviewer or developer that this file credits was a model.
