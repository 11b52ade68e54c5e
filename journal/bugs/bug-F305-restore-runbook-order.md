# F305: the restore runbook waited for a health that only its next step could bring

**Found** by reading the runbook.

**Symptom.** A version that was deleted and collected after the backup is listed again, without its chunks. The status is unhealthy while it is
listed, so step 4's `status --wait` could not pass before step 5 had deleted it.

**Fix.** Step 4 deletes such versions before the wait, and says how to recognize one that was missed. A publish before the end of a restore now
names only the missing placement, and no longer failure domains.

**Test.** `test_version_that_was_collected_after_the_backup_is_named_until_it_is_deleted` in `tests/faults/test_awaited_restore.py` follows step 4.
Only the text was wrong, so it passes on the earlier code too.
