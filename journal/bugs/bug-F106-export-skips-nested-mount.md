# An export did not sync a disk mounted in its destination

**Found.** By the operator tester. After a power cut, the files on that disk were gone.

**Cause.** Large batches used one `syncfs` of the destination's own file system.

**Fix.** Paths on another device are synced one by one. The removal of the marker is synced too.

**Test.** `tests/integration/test_export_versions.py`: `test_files_on_another_file_system_are_synced`.

Any tester, reviewer or developer that this file credits was a model.
