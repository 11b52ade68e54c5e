# F164: a backup of an earlier release replaced a later surviving disk

**Found by** the recovery tester.

**Symptom.** `restore FILE` silently undid the tags and deletions that the surviving disk had and the backup lacked.

**Cause.** Such a backup has no revision. The fix of F5 then compared only the datasets' next numbers, and a tie went to the backup.

**Fix.** With equal numbers, the copy that lacks a version is the later one. If only tags differ, the order is unknown: the command refuses
`FILE`, and names both choices. A restore [writes its date](bug-F218-interrupted-restore-mixes-sources.md) in its first batch, so that a rerun after an interruption is not refused for the
mixture that it has left.

**Test.** `test_backup_without_a_revision_undoes_no_later_change` in `tests/faults/test_restore_faults.py`.

## Proof

The refusal has to stay. A tag record has no time, and such a backup no revision. A tag that was set after the backup, on a disk that ran to the
end, and a tag that was deleted before the backup, while the disk's replica was down, leave the same backup and the same records on the disk.
The right source is the disk in one history and the backup in the other, so any choice silently undoes a change in one of them. The operator
knows when the replica stopped. `test_later_backup_without_a_revision_is_restored_if_only_tags_differ` is the expected failure.

Any tester, reviewer or developer that this file credits was a model.
