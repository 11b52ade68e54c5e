# F283: tree walks found nothing after a lazy unmount, and the warning was gone

**Found by** the tester of the mount's fixes. After `fusermount3 -uz`, `os.walk` and `rglob` counted no file, and `Path.resolve` gave an absent path. The answer was as
wrong at 820a07a, but there `pinch mount` named the processes whose results to discard.

**Cause.** The fallback links of [K8](bug-K8-lazy-unmount.md) serve only exact paths: a walk does not enter a symlink, and `realpath` reads the detached mount's root as `/`.
The warning was omitted whenever the links were complete.

**Fix, in part.** `pinch mount` names its readers after any unmount.

**Test.** `integration/test_mount_command.py::test_lazy_unmount_saves_the_output_and_names_any_reader`.

**Remaining.** The wrong answer (`integration/test_mount_server.py::test_tree_walk_and_real_path_find_a_file_after_a_lazy_unmount`). A mount that is already in the
background prints no warning, as at 820a07a.

## Attempts

| By hand | Result |
| --- | --- |
| Mounting the server's `/dev/fuse` descriptor again on the directory | It restored both the walk and `realpath`. But it needs root, since `fusermount3` opens a connection of its own, and a walk still misses files until the unmount has been noticed |
| Real directories beneath the mount, with a link for each file, tried on a detached tmpfs | `cat` worked. `find -type f` found nothing, `lstat` gave the link's size, and `realpath` gave `/d/f`. It would also take an inode for each file of the version |

The kernel asks no one before a lazy unmount, and only a copy of the data beneath the mount would behave like it afterwards.

Any tester, reviewer or developer that this file credits was a model.
