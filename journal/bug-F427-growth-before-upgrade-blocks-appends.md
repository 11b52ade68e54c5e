# F427: a growth to a second machine that an earlier release has written fails appends (open)

**Found by** the tester of the cluster's last fixes. The remainder of [F400](bug-F400-growth-blocks-appends.md), with two or three replicas of 820a07a.
After their upgrade, the audit reported over 140 chunks with one copy, and an append failed after its timeout. Nothing is lost, and the state ends with the migration.

**Cause.** Such a replica drops `move_epoch`, and a group that has sources keeps the value 0. Its two original owners then count as one copy.

**Test.** `test_original_owners_stay_distinct_if_an_earlier_release_has_written_the_growth` in `tests/unit/test_audit_machines.py`, an expected failure.

## Attempts

Every holder of a group with `move_epoch` 0 was counted separately. That test passed, but two others in its file failed, such as `test_both_new_owners_count_as_the_source_on_their_machine`:
two copies on one machine counted as two, which risks a loss. Inferring the epoch from those of the owners was not tried, for lack of time.
