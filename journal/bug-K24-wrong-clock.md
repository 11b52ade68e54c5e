# One wrong clock failed runs or publishes

**Found.** In a [promise check](promise-check.md): a replica 400 days slow issued expired capabilities, and a storage node 40
days fast failed all publishes.

**Cause.** Each node issued and checked tokens by its own clock.

**Fix.** Replicas use the median of their three clocks, and the other nodes receive it with the revocations. With one replica
silent, the previous result breaks the tie.

**Test.** `tests/unit/test_cluster_limits.py::test_storage_node_with_a_fast_clock_follows_the_replicas` and
`test_replica_with_a_slow_clock_issues_valid_capabilities`, which replace the clock inside the process.

**Limits.** A replica that starts with a wrong clock while another is down keeps it, and passes it on, until the third answers.
