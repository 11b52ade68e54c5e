# On overlayfs, a publish acknowledged a torn file

**Found.** By the transfer tester. A writer had a mapping whose descriptor it had closed.

**Cause.** A read lease succeeds there although the underlying file is mapped, and was taken as proof that no writer exists.

**Fix.** Files on overlayfs are synced and read twice.

**Test.** `tests/integration/test_publish.py`: `test_write_through_mapping_without_descriptor_is_refused_on_overlayfs`.

**Cost and limits.** A source on overlayfs is read and hashed twice.

Any tester, reviewer or developer that this file credits was a model.
