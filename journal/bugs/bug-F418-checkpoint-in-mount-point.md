# F418: a node saved its checkpoint in the empty mount point of its disk

**Found by** CI at 0be067d, on a busy machine: `test_storage_node_with_a_failed_disk_is_replaced_and_rejoins[unmounted_disk]` found `checkpoint.bin` there.

**Cause.** The checkpoint and the scrub's position were written by path, directly in the data directory. Between an unmount and its detection, they went to the
file system below, and counted as saved. The other files are in subdirectories, which the mount point lacks, or follow a check of the node's identity.

**Fix.** Both are written through a descriptor of the data directory, after a check that it is still the node's.

**Test.** `tests/unit/test_replaced_data_directory.py`. Its three cases failed before the fix.

Any tester, reviewer or developer that this file credits was a model.
