# F141: a cache node's restart needed the administrator's configuration

**Found by** the worker tester. Rank 3, and a regression of [F133](bug-F133-cache-node-after-rotation.md) that was never released.

**Cause.** Every start with `--host` loaded `PINCH_CONFIG` to compare its CA, and failed if the file was deleted or of another cluster.

**Fix.** Only a readable configuration that names one of the node's replicas can mean new keys.

**Test.** The last start in `integration/test_node_provisioning.py::test_cache_node_enrolls_again_after_a_rotation`.

Any tester, reviewer or developer that this file credits was a model.
