# F498: an earlier release started on later data, and deleted results

**Found** by a tester, which was a model.

**Symptom.** 9fa215b started on the data of 2fda4512. Its `gc` deleted the results of succeeded tasks, and its placement dropped the third copies.

**Cause.** Tasks, a dataset's study and the copy count were added under format version 1, and a reader ignores unknown fields.

**Fix.** Data directories and backups have format version 2. A node raises `identity.json` at its first start, and every earlier release refuses that. It removes
the checksum first, since an earlier release takes a file with a wrong checksum for a damaged one, and replaces it. Backups of version 1 still restore.

**Cost.** There is no rollback, except to disks or a backup from before the upgrade.

**Test.** `tests/compatibility/test_fixtures.py`, with new archives of 2fda4512 that have tasks and three copies. By hand, `cluster up` of 9fa215b exited with 69 on this data.
