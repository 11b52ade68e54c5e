# F250: a replica that accepted no connection blocked another's clean restart

**Found by** the core tester. A variant of F12.

**Symptom.** With one replica behind a firewall that dropped incoming connections, a restart of another left the cluster without a quorum.

**Cause.** The firewalled replica could still call out, and took etcd's one learner slot, but could never receive the snapshot.

**Fix.** A sponsor connects to the joining replica's etcd port before it changes the membership. The first fix probed the API port instead,
which missed a firewall on etcd's port alone and caused [F300](bug-F300-join-needs-api-port.md).

**Test.** `test_member_whose_etcd_port_is_firewalled_gets_no_learner` in `tests/faults/test_store_join.py`.

Any tester, reviewer or developer that this file credits was a model.
