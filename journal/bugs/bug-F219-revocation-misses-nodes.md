# F219: a revoked job kept reading from nodes that reached no quorum

**Found** in the documents, which had narrowed the 20 s of `token revoke` to nodes that reach a quorum, and as a tester's lead about restarts.

**Symptom.** A storage or cache node served a revoked token for as long as it reached no replica: if the replicas failed within 10 s of the
command, if it was cut off from them, or if it had been down and restarted during their outage. With replicas, a restarted node served it
until its first poll.

**Cause.** Polling the replicas was the only way to learn of a revocation.

**Fix.**

- The replica sends a revocation to every storage node, which saves it before it answers. The command names those that do not answer.
- A node whose poll is 2 s overdue asks three storage nodes, and again every 5 s. Copies merge by union.
- A storage node asks the replicas and three storage nodes before it listens.
- A cache node refuses reads 20 s after its last answer from a replica or a storage node. Its readers then use storage nodes.

An isolated storage node still served the token without a bound, and a test asserted that. Storage nodes now have a [lease](../revocation.md#leases-without-replicas) too.

**Test.** `tests/faults/test_revocation_faults.py`.

**Cost.** `revoke` takes 3 s instead of 2 with a silent node, and at most 10 s. A storage node listens up to 4 s later while the replicas have no
quorum. By reading, during an outage each node sends at most 4 requests in 5 s, to random storage nodes, whatever the cluster's size. Each response
has all revocations, and an idle connection closes after 60 s. Nodes accept revocations from any storage node, as a restore does.

Any tester, reviewer or developer that this file credits was a model.
