# F162: one corrupt record in a follower kept another replica from rejoining

**Found by** the recovery tester.

**Symptom.** A healthy replica stayed `waiting` after a restart, until the damaged follower's scrub stopped it, which then cost the quorum.

**Cause.** The comparison of F2 took its revision from the first peer, and gave up if that peer could not summarize its copy.

**Fix.** It takes the revision from the first peer that can. The damaged replica replaces its copy at its next scrub, or when it reads the
record.

**Test.** `test_member_joins_while_its_first_peer_has_a_corrupt_record` in `tests/faults/test_store_comparison.py`.

Any tester, reviewer or developer that this file credits was a model.
