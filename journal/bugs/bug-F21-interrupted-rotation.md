# F21: an interrupted `rotate-keys` lost a cache node's settings

**Found by** the operator tester.

**Cause.** `node.toml` was written without the site and the size, which were added after all other nodes. `cache add` had the same two steps.

**Fix.** Both write the file once, complete.

**Test.** `integration/test_node_provisioning.py::test_every_step_of_a_rotation_keeps_the_settings_of_a_cache_node`, and the script `interrupted_rotation_loses_cache_settings`.

Any tester, reviewer or developer that this file credits was a model.
