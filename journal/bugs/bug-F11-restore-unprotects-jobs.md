# F11: after a restore, `delete` removed the version of a running job

**Found by** the operator tester.

**Symptom.** A job that began after the backup failed with 69, since `delete` and `gc` had both succeeded without `--force`.

**Cause.** A restore lacks the registrations since its backup. A job registers again at its next renewal, or when it resumes from a suspension.

**Fix.** The restore writes `deletion-hold`, which stands for the lost registrations and lasts as long as a silent one: 30 days. Until then,
`delete` refuses a version from before the restore without `--force`. Registered runs are reported first, so the message about the hold also
says that none is registered.

**Rejected.** Delaying `allow-gc` by two renewal intervals. That misses suspended jobs.

**Test.** `test_restore_protects_a_job_that_began_after_the_backup` in `tests/faults/test_restore_faults.py`.

**Cost.** `--force` is needed for those deletions. Replicas of an earlier release get [registrations instead](bug-F166-restore-into-old-replicas.md).

Any tester, reviewer or developer that this file credits was a model.
