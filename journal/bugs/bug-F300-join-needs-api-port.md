# F300: a replica with a firewalled API port no longer rejoined

**Found by** the tester of the cluster's fixes. A regression from F250's first fix.

**Symptom.** The replica never voted again, so another's crash ended the quorum. In 820a07a it rejoined.

**Cause.** The sponsor probed the API port, but a learner needs only etcd's port.

**Fix.** The joining supervisor listens on its etcd port while it asks for a learner, and the sponsor connects to that port. This also fixes
the rest of F250. A replica of an earlier release does not announce a listener, and is not probed.

**Tests.** Both of `tests/faults/test_store_join.py`.

**Cost.** One TCP connection for each join, and one optional field in `AddLearner`.

Any tester, reviewer or developer that this file credits was a model.
