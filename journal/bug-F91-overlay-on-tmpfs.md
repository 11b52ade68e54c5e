# F91: overlayfs on tmpfs was taken for a disk

**Found by** the stress tester: the "disk" tier was charged to the memory limit, and the kernel killed the agent.

**Cause.** Memory was detected by `F_GET_SEALS`, which overlayfs does not pass to its upper file.

**Fix.** It does pass `FIEMAP` and the block size. An overlay without extents and with page-sized blocks is in memory. The upper directory in the mount table is no
help, since a container cannot see it. A FUSE overlay over tmpfs is still taken for a disk.

**Test.** `integration/test_scratch_faults.py::test_overlay_is_a_disk_only_if_its_upper_layer_is`, and the script `overlay_on_tmpfs_kills_agent`.

## Attempts

The FUSE overlay is open. The rule for overlayfs was applied to FUSE's file system type, and `get_free_disk_bytes` was called on fuse-overlayfs 1.10 over tmpfs and over ext4.
It returned 0 for both: each has blocks of 4096 bytes, refuses `F_GET_SEALS` and `FIEMAP`, and accepts `O_DIRECT`. The rule would take the disk tier from every container on
fuse-overlayfs, so it was dropped. Not attempted: writing a file and watching the cgroup's shared memory.

The expected failure is `integration/test_scratch_faults.py::test_fuse_overlay_on_tmpfs_is_no_disk`. It shows the wrong classification, not the kill.
