# F232: a replica that could open no connection declared all storage nodes dead

**Found by** the core tester.

**Symptom.** etcd kept such a replica in the quorum. Its verdicts and its peers' revivals alternated, so `verify` and `gc` failed now and then.

**Cause.** It asks its peers before a verdict, and took "no peer answered" for "no peer reaches the node".

**Fix.** With a quorum, one peer is running, so a replica that reaches neither gives no verdict.

**Test.** `test_replica_that_reaches_no_peer_declares_no_node_dead` in `tests/faults/test_replica_failover.py`.

Any tester, reviewer or developer that this file credits was a model.
