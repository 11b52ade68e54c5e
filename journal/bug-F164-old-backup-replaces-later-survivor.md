# F164: a backup of an earlier release replaced a later surviving disk

**Found by** the recovery tester.

**Symptom.** `restore FILE` silently undid the tags and deletions that the surviving disk had and the backup lacked.

**Cause.** Such a backup has no revision. The fix of F5 then compared only the datasets' next numbers, and a tie went to the backup.

**Fix.** With equal numbers, the copy that lacks a version is the later one. If only tags differ, the order is unknown: the command refuses
`FILE`, and names both choices. A restore writes its date in its first batch, so that a rerun after an interruption is not refused for the
mixture that it has left.

**Test.** `test_backup_without_a_revision_undoes_no_later_change` in `tests/faults/test_restore_faults.py`.
