# F301: with one replica silent, a clean restart of another refused runs

**Found by** the core tester, in the control of F250.

**Symptom.** There was no quorum for 34 to 50 s, and a run's admission ends after 20 s.

**Cause.** Each step waited for the silent replica in turn: 3 s in every round of reports, and 10 s on each of the two other replicas for
its list of manifest pages.

**Fix.** After a silence, a round waits 0.25 s for that peer. The request continues, and its answer restores the full wait, as do 10 s
without a request. The gate's safety does not depend on who answers in time. The page catch-up skips a peer that fails a 2 s probe, if the
other passes it.

The shorter rounds exposed a race, in `test_two_members_restart_cleanly_in_turn_without_the_third`: the leader began its only recovery attempt before
the restarted follower had read its log, so the follower confirmed no term. The gate now waits for that follower's position.

**Tests.** `tests/unit/test_silent_replica.py`. With real processes and a packet filter, on a busy machine, the time from the new process's
start to a quorum fell from 48 and 49 s to 12 and 11 s. A run that began with the restart failed both times before, and succeeded both times after.

**Cost.** A peer that takes over 2 s to answer is left out of the catch-up, where the limit was 10 s. Pages that only it has come from the
storage nodes. A large catalog or a slow disk can still make a restart exceed 20 s.

Any tester, reviewer or developer that this file credits was a model.
