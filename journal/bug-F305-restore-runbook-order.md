# F305: the restore runbook waited for a health that only its next step could bring

**Found** by reading the runbook.

**Symptom.** A version that was deleted and collected after the backup is listed again, without its chunks. The status is unhealthy while it is
listed, so step 4's `status --wait` could not pass before step 5 had deleted it.

**Fix.** Step 4 deletes such versions before the wait, and says how to recognize one that was missed. A publish before the end of a restore now
names only the missing placement, and no longer failure domains.

**Test.** None for the text. `tests/integration/test_runbooks.py` runs the restore.
