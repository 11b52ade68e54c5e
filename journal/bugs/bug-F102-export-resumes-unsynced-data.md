# A resumed export kept data that the disk had never received

**Found.** By the operator tester. After a failed `fsync`, the rerun downloaded nothing and exited with 0. The file had zeros
after the next mount.

**Cause.** Linux marks such pages clean and keeps them, so they hashed correctly and the next sync had nothing to write.

**Fix.** Each resumed piece is written back before it is hashed. Deleting the partial files after a failed sync was tried
first, and misses a process that is killed before it sees the error.

**Test.** `tests/integration/test_export_versions.py`: `test_resumed_data_is_written_again_after_a_failed_sync`.

**Cost and limits.** Resuming writes the partial files once more.

Any tester, reviewer or developer that this file credits was a model.
