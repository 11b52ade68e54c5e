# F91: overlayfs on tmpfs was taken for a disk

**Found by** the stress tester: the "disk" tier was charged to the memory limit, and the kernel killed the agent.

**Cause.** Memory was detected by `F_GET_SEALS`, which overlayfs does not pass to its upper file.

**Fix.** It does pass `FIEMAP` and the block size. An overlay without extents and with page-sized blocks is in memory. The upper directory in the mount table is no
help, since a container cannot see it. A FUSE overlay over tmpfs is still taken for a disk.

**Test.** `integration/test_scratch_faults.py::test_overlay_is_a_disk_only_if_its_upper_layer_is`, and the script `overlay_on_tmpfs_kills_agent`.
