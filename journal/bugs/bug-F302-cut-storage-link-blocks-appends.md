# F302: a cut link between two storage nodes, and a restart of one, block every append

**Found by** the core tester. A variant of F16.

**Symptom.** `verify` and a whole publish succeed, but an append exits with 69: "39 placement groups await repair". The status names the
reconciling node. Nothing is lost.

**Cause.** A restarted node reconciles a group only with the group's other holder. The replicas reach both, so neither is declared dead,
and the groups stay under-replicated for as long as the link is cut. An append requires two reconciled replicas of every group.

**Decision.** The refusal is what the guarantees state: a returning node is not counted until it has reconciled. The bug is that one cut link
makes this state permanent, although appends are promised to need only their source.

**Attempt.** Without the check of the groups in `_get_replication`, the audit alone decides, and the tester's script passes. But the append then
committed with 103 groups under-replicated, against that guarantee. `test_append_waits_for_the_repair_after_a_forced_removal` failed too: during
an ordinary repair, the user was told to replace or remove intact files. The change was dropped.

**Fix.** Once a node's requests to a live peer have failed for 10 s, it sends them through a metadata replica (`storage/peer_router.py`). A replica
reaches every live node, and exists also in a cluster of two storage nodes. It forwards only listings and fetches, only to a member that answers
its probes, and 8 at a time. The direct link is tried again after 10 minutes, or when a relay fails.

**Test.** `tests/faults/test_cut_storage_link.py`.

**Cost.** Repair across a cut link passes through a replica. Surplus copies are still handed off only directly, so they stay until the link works.

Any tester, reviewer or developer that this file credits was a model.
