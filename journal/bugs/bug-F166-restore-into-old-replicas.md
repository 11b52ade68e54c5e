# F166: a restore into replicas of an earlier release unprotected running jobs

**Found by** the recovery tester.

**Symptom.** `delete` and `gc` removed the version of a running job, although the restore had said that this needs `--force`.

**Cause.** The fix of F118 dropped the backup's registrations in favor of the deletion hold, which those replicas ignore. Keeping the
registrations, the first fix, left out the jobs that began after the backup.

**Fix.** Unless every replica answers a request that earlier releases lack, the restore writes one registration for each restored version.
Every release honors it, and lets it expire after the 30 days of the hold.

**Test.** `test_restore_keeps_the_registrations_for_a_replica_of_an_earlier_release` in `tests/faults/test_restore_faults.py`. F11's script
also holds with replicas of 820a07a, and failed with them before.

Any tester, reviewer or developer that this file credits was a model.
