# F230: the audit assumed every copy on a storage node of 585ef15

**Found by** the operator tester.

**Symptom.** With the replicas upgraded and the storage nodes not, `status --check` was healthy with a lost chunk, and an append inherited it.

**Cause.** Such a node has no audit endpoints, and counted as holding all chunks of its groups.

**Fix.** The audit reads its inventory, which every release has. Like a node of 820a07a, it lists files without inspecting them until it is upgraded.

**Test.** `test_audit_lists_the_files_of_a_node_without_audit_endpoints` in `tests/faults/test_replica_failover.py`.

**Cost.** Without fingerprints, every audit lists every dataset again while such a node remains.

Any tester, reviewer or developer that this file credits was a model.
