# Zarr returned fill values after a lazy unmount

A documented limit, which the mount tester reproduced: after `fusermount3 -uz` of a `pinch mount`, an open array summed to 0.

**Cause.** The path then led to the empty mount point, and those lookups reached no server. No errno would help, since zarr 2 takes
all of them for an absent chunk ([mount-lifetime.md](../mount-lifetime.md)).

**Fix.** While a mount without a launcher has readers, the directory beneath it holds a symlink for each top-level name, to
`/proc/SERVER/fd/N/./NAME`. N is the descriptor that keeps the mount busy, so a detached mount stays reachable, without a gap and without root.
`pinch mount` then exits, and the server stays for the readers. A new mount there is refused meanwhile. It removes the links of a killed server.

| Rejected, by hand | Result |
| --- | --- |
| As root, bind the mount onto itself | A reader keeps its files after one lazy unmount |
| Remove the upper mount when the last reader exits | A shell that has entered the directory meanwhile loses its working directory: `pwd` fails |
| Keep both mounts to the end | `umount data && rmdir data` gets `EBUSY`, since the lower mount remains |
| Without root, stack two FUSE mounts (with bindfs) | The setuid `fusermount` cannot enter a mount without `allow_other`: "failed to access mountpoint" |

**Test.** `tests/integration/test_mount_server.py::test_reader_finds_its_files_after_a_lazy_unmount`, and the two tests after it.

**Cost.** One `symlink` and one `unlink` for each top-level name whenever the mount gets its first reader. A mount with over 10,000 gets no links.
After the unmount, top-level entries are symlinks, which `os.walk` does not enter from the root.

## Proof

`umount -f` as root, and the death of all processes that hold `/dev/fuse` (the server, the guard and `pinch mount`), abort the connection.
The kernel then fails each request by itself, the dead mount hides the links, and in the second case no process of Pinch is left to stop a reader. A further
guard could be killed with them. `tests/faults/test_mount_limits.py::test_reader_finds_its_files_after_a_forced_unmount` is expected to fail, and so is
`test_reader_finds_no_file_absent_after_a_kill_of_the_server_and_the_guard` there.

No request reaches a process after an abort, and a reader's next system call may follow it at once, so neither a new mount nor a kill can come in time.
The remainder after a lazy unmount is [F283](bug-F283-tree-walk-after-lazy-unmount.md).

## Attempts

For a mount with over 10,000 top-level names, `MAX_LINK_COUNT` was raised to 10 million.
`tests/faults/test_mount_limits.py::test_reader_finds_its_files_after_a_lazy_unmount_with_many_top_level_names` then passed. But the links are created whenever the
mount gets its first reader. With 50,000 names, each of three `cat` commands of one empty file, 1.5 s apart, took 1.8 to 3.1 s, instead of 5 to 110 ms. That delays ordinary
use for the sake of a rare unmount, so it was not kept, and the test is an expected failure.

A second attempt also created the links only once, and kept them while there was no reader, with the number of their descriptor reserved. That test passed, and with 50,000 names only the first
`cat` was slow (2.2 to 2.9 s, then 0.02 s). But the links then outlast a plain unmount until the server notices it: `umount data && rmdir data` failed with "Directory not empty" in
all 12 trials, with 100, 5,000 and 50,000 names. Without the change it failed in none of 10, with 100 and 5,000 names. It was not kept.

Any tester, reviewer or developer that this file credits was a model.
