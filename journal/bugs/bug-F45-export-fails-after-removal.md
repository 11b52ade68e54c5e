# An export failed after it had removed the old files

**Found.** By the transfer tester. In a group-writable copy, a second user's export failed on a `chmod`. A refused export
below a running one left a directory, on which the running one failed.

**Cause.** Permissions were not checked, every directory got a `chmod`, and the destination was created before it was locked.

**Fix.** `permissions.py` finds unwritable and sticky directories and mount points before any write. Another user's directory
keeps its time, and another user's file is replaced to get its attributes. Directories are locked from the top down, each
before the next is created, and each new one is synced. A batch whose sync fails is deleted, since a rerun would hash the
page cache.

**Test.** `tests/integration/test_export_versions.py`: `test_another_users_copy_is_updated_or_left_whole` and
`test_refused_export_creates_nothing_in_a_running_one`.

Any tester, reviewer or developer that this file credits was a model.
