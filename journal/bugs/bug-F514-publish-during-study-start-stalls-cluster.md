# F514: appends during a study start stalled all metadata

**Found** by a tester, which was a model.

**Symptom.** With 10,000 versions, four appends during 1,500 admissions stalled every dataset for minutes, and a replica grew to 2 GB.

**Cause.** Each request that saw a new revision of the dataset's record read all versions. The concurrent reads timed out, and were repeated.

**Fix.** Requests share one update of the snapshot, which reads only the versions from the last snapshot's `next_number` on. The record lists the last 64 deletions, and counts all.
A replica reads everything only at its start, after more deletions than that, or after a restore, which draws a new count.

**Measured** with the tester's script on 16 shared CPUs: all 1,500 were admitted and the four appends ended within 16 s, with a peak of 295 MiB.

**Test.** `tests/unit/test_catalog_snapshots.py`.
