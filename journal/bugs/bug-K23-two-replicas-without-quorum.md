# K23: two running replicas serve nothing after one has crashed while the third is down

**Found by** the design of the start gate. It stays a limit, because no fix keeps the rule that an old disk never votes.

**Symptom.** A is down, and B crashes and restarts. B and C run, but new runs and publishes wait until A answers. Nothing is lost.

## Proof

C cannot tell these two histories apart:

1. A died. Later B crashed, and returned with its disk intact.
2. C was cut off. A and B elected a leader and acknowledged a write. Then A died, and B returned with its disk from before that election.

In both, C hears nothing of either peer for a while, and then gets the same report from B. Serving is right in the first, and loses the write
in the second, in which only one disk was harmed. A disk cannot reveal its rollback. A clean stop differs because B tells C, from its memory,
that it was C's follower to the end.

| Option | Why it is no fix |
|---|---|
| A time bound: B and C were in contact less than an election timeout ago | B returns later than that. C cannot tell a crash from a partition meanwhile. |
| The leader removes a silent A | B can crash before the removal is committed, and C then has the same two histories. |
| A witness on the storage nodes | In the second history, A and B may have acknowledged the write in the old term, so the witness would have to store every write before its acknowledgement. It would be a fourth replica, and a majority of the three would no longer suffice. |

**Avoid it** by starting the third replica, or an empty replacement at its address.

**Test.** `test_replica_restarts_after_a_crash_while_another_is_down` in `tests/faults/test_replica_restart.py` is an expected failure.

Any tester, reviewer or developer that this file credits was a model.
