# F119: a replica that could not join kept the third one out

**Found by** reading the start gate, while fixing [F116](bug-F116-full-disk-blocks-recovery.md).

**Symptom.** After a recovery, a replica with a full disk or a port in use added itself as a learner and failed. The third, which was healthy, waited
"for another member to catch up", so nothing was served unless it happened to join between two attempts of the first.

**Cause.** etcd allows one learner, and only its own replica ever removed it.

**Fix.** A member asks the sponsor to remove the learner of a peer that reports being stopped. The sponsor does so only if it is still a learner, since
removing a voter could leave one that acknowledges writes alone. A sponsor of an earlier release ignores the request.

**Failed on the way.** The first version acted on one round of reports. In 2 of 30 first starts, a peer's report preceded its join and the sponsor's followed
it, so a live learner was removed. A second round now has to confirm it (`tests/unit/test_store_member.py`).

**Test.** `test_member_that_cannot_join_does_not_keep_the_third_out` in `tests/faults/test_store_faults.py`.

Any tester, reviewer or developer that this file credits was a model.
