# F233: after `metadata move`, `verify` and `gc` failed with earlier client files

**Found by** the operator tester.

**Symptom.** Both reported the replica's old address as unreachable, and never reached the new one.

**Cause.** They visit every replica, and took the list from the client's file.

**Fix.** They ask the cluster for it. A file that shares no address with that list reaches the replicas by other names, and is kept.

**Test.** `test_verify_and_gc_use_the_replicas_addresses_after_a_move` in `tests/faults/test_replica_failover.py`.

Any tester, reviewer or developer that this file credits was a model.
