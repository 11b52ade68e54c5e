# F166: a restore into replicas of an earlier release unprotected registered jobs

**Found by** the recovery tester.

**Symptom.** `delete` and `gc` removed the version of a job that the backup listed, although the restore had said that this needs `--force`.

**Cause.** The fix of F118 dropped the backup's registrations in favor of the deletion hold, which those replicas ignore.

**Fix.** The command drops them only if every replica answers a request that earlier releases lack. Otherwise it keeps them, and says that
the hold may not apply.

**Test.** `test_restore_keeps_the_registrations_for_a_replica_of_an_earlier_release` in `tests/faults/test_restore_faults.py`.

**Remains.** Those replicas have F11 until they are upgraded: a job that began after the backup is unprotected.
