# F236: after one replica's brief failure, a commit waited for a silent one

**Found** as a tester's untried lead, and then tried with one replica paused and another's disk full for 6 s.

**Symptom.** The publish failed with "the disk is full" 6 s after the space was freed. By reading, the wait lasts up to an hour if a connection to the
paused replica is already open, and holds the dataset's lock meanwhile.

**Cause.** A commit asked each replica once to copy the manifest.

**Fix.** It asks a failed replica again every 2 s until a majority has succeeded or failed, and stops waiting when its client has left.

**Test.** `test_commit_waits_for_a_silent_replica_only_while_it_must` in `tests/faults/test_replica_failover.py`.

Any tester, reviewer or developer that this file credits was a model.
