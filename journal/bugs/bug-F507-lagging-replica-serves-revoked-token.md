# F507, N2: replicas that knew of no revocation accepted the token

**Found** by a tester, which was a model, and in the documents (N2).

**Symptom.** A replica outside the quorum served manifest pages and inventories to a revoked token, after `revoke` had exited with 0. Empty replicas accepted a revoked `admin` token until the restore.

**Cause.** Capabilities and the replicas' paths needed no lease, and a replica learned revocations only from its store.

**Fix.** Both need [a lease](../revocation.md#leases-without-replicas), and storage nodes report their revocations to a catalog without a placement.

**Cost.** `revoke` takes 8 s instead of 2 while a replica is down. Without a quorum, replicas serve no pages or traces. A new cluster without a running storage node answers its first command after 12 s.

**Test.** `tests/faults/test_revocation_faults.py`.
