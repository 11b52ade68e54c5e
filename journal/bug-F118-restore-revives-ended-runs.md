# F118: a restore registered runs that had ended

**Found by** the operator tester.

**Symptom.** After a restore, `delete` named runs that had ended since the backup, and advised waiting for them. `--force` then overrode real readers too, unseen.

**Cause.** The backup's registrations were restored unchanged.

**Fix.** A restore leaves them out, so `delete` names only runs that have registered since.

**Remains.** Such a deletion still needs `--force` for 30 days, because of the hold of [F11](bug-F11-restore-unprotects-jobs.md). No replica can tell a job
that has ended from one that is suspended, since neither sends anything, and a suspended one must keep its version.

**Test.** `test_restore_protects_a_job_that_began_after_the_backup` in `tests/faults/test_restore_faults.py`.
`test_restored_version_without_a_job_is_deleted_without_force` there is an expected failure.
