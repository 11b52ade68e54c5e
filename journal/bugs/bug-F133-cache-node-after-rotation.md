# F133: a cache node that had enrolled itself could not start after `rotate-keys`

**Found by** the operator tester. Rank 3.

**Cause.** `cache serve` enrolled again only for a new host or port, and the runbook had no step for cache nodes.

**Fix.** With `--host` and a `PINCH_CONFIG` that has another CA, it enrolls again, under its name and port. Another cluster's configuration is refused before anything is written.

**Test.** `integration/test_node_provisioning.py::test_cache_node_enrolls_again_after_a_rotation`.

Any tester, reviewer or developer that this file credits was a model.
