# F218: a restore without FILE accepted the mixture that an interrupted restore had left

**Found** as a tester's untried lead, which a test with three real replicas confirmed.

**Symptom.** `restore FILE` over a surviving disk was interrupted after its first transaction. `restore` without FILE then reported success, with
the backup's versions and the disk's tags and next version numbers, so a tag named a deleted version.

**Cause.** Without FILE, the command takes the current records for the disk's, and nothing said that some had been overwritten.

**Fix.** The first transaction of a restore from a file writes `partial-restore`, and the last deletes it. While it exists, the command requires
a FILE. The key also replaces the use of `collection-hold` as a marker for a rerun.

**Test.** `test_surviving_disk_is_not_restored_after_a_backup_has_overwritten_a_part` in `tests/faults/test_awaited_restore.py`.

Any tester, reviewer or developer that this file credits was a model.
