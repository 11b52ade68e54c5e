# F427: a growth to a second machine that an earlier release has written fails appends (partly fixed)

**Found by** the tester of the cluster's last fixes. The remainder of [F400](bug-F400-growth-blocks-appends.md), with two or three replicas of 820a07a.
After their upgrade, the audit reported over 140 chunks with one copy, and an append failed after its timeout. Nothing is lost, and the state ends with the migration.

**Cause.** Such a replica drops `move_epoch`, and a group that has sources keeps the value 0. Its two original owners then count as one copy.

**Fix.** No move begins before epoch 2, so an owner since epoch 1 always counts separately. That covers a cluster whose first nodes were added together, as in the tester's script.

**Open.** An owner that got its group in a later epoch.

**Test.** `test_original_owners_stay_distinct_if_an_earlier_release_has_written_the_growth` in `tests/unit/test_audit_machines.py`. Its second case is an expected failure.

## Attempts

| For a group with `move_epoch` 0 | Result of `pytest tests/unit/test_audit_machines.py` |
| --- | --- |
| Count every holder separately | The expected failure passed, but two other tests failed |
| Take the newer owner's epoch for that of the move | The expected failure passed, but `test_both_new_owners_count_as_the_source_on_their_machine` failed |

Both count two copies on one machine as two, which risks a loss. The older owner may precede the move or be its first new owner, and the group's record is the same for both. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
