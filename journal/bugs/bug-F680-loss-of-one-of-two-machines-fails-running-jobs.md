# F680: the loss of one of two machines failed all running jobs

**Found** by a reviewer, which was a model. The fix of [F219](bug-F219-revocation-misses-nodes.md) caused it, and no release had it.

**Symptom.** The lost machine had two replicas. The other had every chunk, but refused reads a minute later. So did the last of three machines with three copies.

**Cause.** Without a quorum, a storage node's lease needed a majority of the partitions.

**Fix.** A replica without a quorum [renews it too](../revocation.md#leases-without-replicas), if the nodes that answer have a copy of every chunk.

**Cost.** In such a small cluster, a machine with a replica that is cut off serves a revoked token until it is reconnected. `revoke` names it.

**Test.** `tests/faults/test_revocation_faults.py::test_last_machine_serves_if_it_has_a_replica_and_every_chunk`.
