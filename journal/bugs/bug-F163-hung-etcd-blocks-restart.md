# F163: a hung etcd process kept a second replica from restarting

**Found by** the recovery tester.

**Symptom.** One replica's etcd hung while its supervisor answered. After a clean restart of another, there was no quorum for as long as the
hang lasted.

**Cause.** A recovery needs the third replica either silent or stopped. This one answered, and stopped only once both peers had, which the
leader never did.

**Fix.** A running replica stops its etcd after 20 s in which both peers answer, one of them is stopped, and none of the three knows a
leader. All three then compare their logs, as after a crash, so the rules of the start gate are unchanged.

**Test.** The case `hung etcd` in `tests/faults/test_replica_restart.py`.

**Cost.** Such a restart interrupts new runs and publishes for those 20 s, and the recovery. An etcd process that SIGKILL cannot end, as in
a hung system call, still blocks it until its replica is stopped.

Any tester, reviewer or developer that this file credits was a model.
