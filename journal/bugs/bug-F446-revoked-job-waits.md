# F446: a revoked job waited for `--stall-timeout` while one storage node was down

**Found by** the tester of the core, in a load record. With both replicas up, the job exited with 69 after 3 s.

**Cause.** A read ended early only if no replica had a transient error in that round. That suits "absent" and corrupt bytes, but a revocation applies to every node.

**Fix.** A replica's answer that the token is revoked ends the read after the same 3 s. An expiry does not, since it may be one node's wrong clock.

**Test.** `integration/test_revocation.py::test_revoked_job_exits_while_a_replica_is_down`, and the script `worker-revoked_job_waits_while_node_is_down`.

**Cost.** None.

Any tester, reviewer or developer that this file credits was a model.
