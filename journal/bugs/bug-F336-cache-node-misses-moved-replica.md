# F336: a moved replica never learned of a cache node

**Found by** the operator tester.

**Symptom.** After `metadata move`, the moved replica's status and Prometheus targets lacked the cache nodes, and the runs that it admitted bypassed them.

**Cause.** A cache node announced itself only to the addresses in its `node.toml`.

**Fix.** It asks for the replicas' addresses every 5 s. Its file keeps the former ones, so the runbook now names cache nodes among those to set up again
before a further move.

**Test.** `test_node_announces_itself_to_a_replica_that_has_moved` in `tests/faults/test_cache_nodes.py`.

**Cost.** One more request in 5 s for each cache node.

Any tester, reviewer or developer that this file credits was a model.
