# F250: a replica that accepted no connection blocked another's clean restart

**Found by** the core tester. A variant of F12.

**Symptom.** With one replica behind a firewall that dropped incoming connections, a restart of another left the cluster without a quorum.

**Cause.** The firewalled replica could still call out, and took etcd's one learner slot, but could never receive the snapshot.

**Fix.** A sponsor requests a report from the joining replica before it changes the membership, so such a replica counts as silent.

**Test.** `test_member_that_accepts_no_connection_gets_no_learner` in `tests/faults/test_store_join.py`.

**Remains.** A firewall that drops only the packets to etcd's port passes this check, and had the same effect in one trial. A probe of that port was
drafted and dropped: the joining replica's etcd is stopped, so the probe depends on a refusal, and a network that answers a closed port with silence
would prevent every join. `test_member_whose_etcd_port_drops_packets_gets_no_learner` is the expected failure. With a silent third replica, each
clean restart also left the cluster without a quorum for 34 to 50 s.
