# A backup with over 1,021 records could not be restored

**Found.** While trying a tester's lead, a dataset with tens of thousands of versions: the restore failed with "transaction has
1026 keys". No release has this bug.

**Cause.** A restore filled its transactions up to the store's limit, and [the record of a request's
outcome](bug-F1-late-requests.md) added two keys.

**Fix.** A batch left room for them. [F161](bug-F161-large-backup-cannot-be-restored.md) then raised the limit instead, for the commands of earlier releases.

**Test.** `tests/faults/test_restore_faults.py::test_restore_of_more_records_than_one_transaction_holds`.

**Measured.** With 50,000 versions of one manifest on three replicas, in one run on 32 shared cores at a load average of about 75,
the restore took 8.8 s, an append 9.0 s, `gc` 6.3 s, `run` 4.4 s and `versions` 3.2 s. None timed out.

Any tester, reviewer or developer that this file credits was a model.
