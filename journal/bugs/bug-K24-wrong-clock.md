# One wrong clock failed runs or publishes

**Found.** In a [promise check](../earlier-promise-checks.md): a replica 400 days slow issued expired capabilities, and a storage node 40
days fast failed all publishes.

**Cause.** Each node issued and checked tokens by its own clock.

**Fix.** Replicas use the median of their three clocks, and the other nodes receive it with the revocations. With one replica
silent, the previous result breaks the tie.

**Test.** `tests/faults/test_wrong_clocks.py` shifts `time.time` in one node's process. `tests/unit/test_cluster_limits.py` covers
the tie.

**A start beside one peer.** A replica that started with a wrong clock while another was down broke the tie with that clock. It now takes the peer's last
median of three as its previous result, and compares clocks once before it listens, which takes 2 s if a peer is silent. The hold on deletions
after a restore was dated by the administrator's clock and judged by one replica's, and now uses the cluster's time too. Both have tests in
`test_wrong_clocks.py`.

**Limits.** Two clocks cannot outvote each other, so the replicas must have run together once since all three were down. They always have: a
recovery needs all three.
