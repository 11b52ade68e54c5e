# A replica outside the quorum counted as healthy

**Found.** By the operator tester. With one etcd member hung, `status --wait` exited with 0, which permits restarting the next
replica.

**Cause.** Health tested the phase `serving`, which a replica keeps while it has no leader.

**Fix.** It requires a quorum, as the metric does, and so does `cluster up`.

**Test.** `tests/faults/test_unknown_health.py::test_replica_without_a_leader_is_not_healthy`.

Any tester, reviewer or developer that this file credits was a model.
