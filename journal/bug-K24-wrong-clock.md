# One wrong clock failed runs or publishes

**Found.** In a [promise check](promise-check.md): a replica 400 days slow issued expired capabilities, and a storage node 40
days fast failed all publishes.

**Cause.** Each node issued and checked tokens by its own clock.

**Fix.** Replicas use the median of their three clocks, and the other nodes receive it with the revocations. With one replica
silent, the previous result breaks the tie.

**Test.** `tests/faults/test_wrong_clocks.py` shifts `time.time` in one node's process. `tests/unit/test_cluster_limits.py` covers
the tie.

**Limits.** A replica that starts with a wrong clock while another is down keeps it, and passes it on, until the third answers.

**Expected failure.**
`tests/faults/test_known_issues.py::test_replica_that_starts_with_a_wrong_clock_while_another_is_down_admits_runs`.
