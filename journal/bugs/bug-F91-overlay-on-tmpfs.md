# F91: overlayfs on tmpfs was taken for a disk

**Found by** the stress tester: the "disk" tier was charged to the memory limit, and the kernel killed the agent.

**Cause.** Memory was detected by `F_GET_SEALS`, which overlayfs does not pass to its upper file.

**Fix.** It does pass `FIEMAP` and the block size. An overlay without extents and with page-sized blocks is in memory. The upper directory in the mount table is no
help, since a container cannot see it.

**Test.** `integration/test_scratch_faults.py::test_overlay_is_a_disk_only_if_its_upper_layer_is`, and the script `overlay_on_tmpfs_kills_agent`.

## A FUSE overlay

The rule for overlayfs fails here. fuse-overlayfs 1.10 has blocks of 4096 bytes and refuses `FIEMAP` over tmpfs and over ext4 alike, so every container on it would lose its disk tier.

**Fix.** It does pass on the upper layer's `stat`. A directory of tmpfs has no blocks, and grows by 20 bytes for each entry. If the scratch directory's size fits that, a file with
a name of one byte is created in a new subdirectory, and a growth of 20 bytes means tmpfs. The size of a new directory alone was tried first, and failed: fuse-overlayfs puts two
whiteouts into it. Pinch's own mount shows no such sizes, and is never a default scratch disk.

Through fuse-overlayfs 1.10 and bindfs 1.14, `get_free_disk_bytes` now returns 0 over tmpfs, and the free space over ext4 and XFS.

**Cost.** On tmpfs, fuse-overlayfs keeps a whiteout for each probe's subdirectory. A FUSE file system that invents its directory sizes still counts as a disk.

**Tests.** `test_fuse_file_system_is_a_disk_only_if_the_one_below_it_is` and `test_fuse_overlay_on_tmpfs_is_no_disk`, in the same file.

Any tester, reviewer or developer that this file credits was a model.
