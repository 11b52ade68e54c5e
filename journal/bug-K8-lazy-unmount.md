# Zarr returns fill values after a lazy unmount (open)

A documented limit, which the mount tester reproduced: after `fusermount3 -uz` of a `pinch mount`, an open array summed to 0.

**Cause.** The path then leads to the empty mount point, and those lookups reach no server. No errno would help, since zarr 2 takes
all of them for an absent chunk ([mount-lifetime.md](mount-lifetime.md)). So a second mount must already lie beneath the first.

| Attempt, by hand | Result |
| --- | --- |
| As root, bind the mount onto itself | A reader keeps its files after one lazy unmount |
| Remove the upper mount when the last reader exits | A shell that has entered the directory meanwhile loses its working directory: `pwd` fails |
| Keep both mounts to the end | `umount data && rmdir data` gets `EBUSY`, since the lower mount remains |
| Without root, stack two FUSE mounts (with bindfs) | The setuid `fusermount` cannot enter a mount without `allow_other`: "failed to access mountpoint" |

Stacking thus protects only root, against a deliberate command, and breaks ordinary use. `umount -f` aborts the connection of both
mounts. Stopping the readers once the mount table changes was not tried: they can read before the server is scheduled.

**Test.** `tests/faults/test_mount_limits.py::test_reader_finds_its_files_after_a_lazy_unmount`, expected to fail.
