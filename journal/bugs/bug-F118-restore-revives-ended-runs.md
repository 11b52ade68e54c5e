# F118: a restore registered runs that had ended

**Found by** the operator tester.

**Symptom.** After a restore, `delete` named runs that had ended since the backup, and advised waiting for them. `--force` then overrode real readers too, unseen.

**Cause.** The backup's registrations were restored unchanged.

**Fix.** A restore leaves them out, so `delete` names only runs that have registered since.

**Remains.** Such a deletion still needs `--force` for 30 days, because of the hold of [F11](bug-F11-restore-unprotects-jobs.md). No replica can tell a job
that has ended from one that is suspended, since neither sends anything, and a suspended one must keep its version.

**Test.** `test_restore_protects_a_job_that_began_after_the_backup` in `tests/faults/test_restore_faults.py`.
`test_restored_version_without_a_job_is_deleted_without_force` there is an expected failure.

## Proof

Take two histories that are equal up to the last backup. In the first, a job is then admitted and suspended before
it reads. In the second there is none. The replicas then lose their disks. Only they knew of the admission, so the backup and every surviving
node are identical in both, and stay so for as long as the job's capability lasts. `delete` must refuse in the first, since it refuses a
version with a suspended reader and jobs continue across a restore. It therefore refuses in the second.

| Option | Why it is no fix |
|---|---|
| Ask the storage nodes which runs have read | They see no end of a run, and nothing of a run that has not read or whose chunks were cached. |
| Register each run on storage nodes too | No replica of an earlier release has done so, and their jobs last 30 days. The storage nodes would also miss the end of any run during the outage, which is [F159](bug-F159-cut-off-publisher-stays-registered.md). And admissions would need two storage nodes' synced writes, while a study start saturates those. |
| Let `delete` succeed, and keep the chunks for 30 days | `delete` would accept a version with a reader, and `gc` would not free what no version lists. |
| A hold of two renewal intervals | A suspended job would lose its data without `--force`. |

Any tester, reviewer or developer that this file credits was a model.
