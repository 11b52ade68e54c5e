# F250: a replica that accepted no connection blocked another's clean restart

**Found by** the core tester. A variant of F12.

**Symptom.** With one replica behind a firewall that dropped incoming connections, a restart of another left the cluster without a quorum.

**Cause.** The firewalled replica could still call out, and took etcd's one learner slot, but could never receive the snapshot.

**Fix.** A sponsor requests a report from the joining replica before it changes the membership, so such a replica counts as silent.

**Test.** `test_member_that_accepts_no_connection_gets_no_learner` in `tests/faults/test_store_join.py`.

**Not tried.** A firewall that blocks only etcd's port passes this check, and by reading has the same effect. With a silent third replica, the
tester measured 34 to 50 s without a quorum for each clean restart.
