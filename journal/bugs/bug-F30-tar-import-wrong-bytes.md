# A `tar://` import published wrong bytes

**Found.** By the transfer and user testers. A file had another member's bytes in 5 of 79 attempts, and about half were
refused as changed.

**Cause.** Eight threads shared the archive's file position. The second read could repeat the interleaving.

**Fix.** Each import has its own instance of the backend, and calls it under a lock unless it is asynchronous.

**Test.** `tests/integration/test_import_sources.py`: `test_tar_members_keep_their_bytes`.

**Cost and limits.** A backend that is not asynchronous is read by one thread in each process.

Any tester, reviewer or developer that this file credits was a model.
