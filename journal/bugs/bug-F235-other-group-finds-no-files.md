# F235: under `sg`, the analysis found no files

**Found by** the tester of the clients. `pinch run study -- sg GROUP -c "python analysis.py {data}"` summed an empty glob, with status 0. Also at 820a07a.

**Cause.** Without `allow_other`, the kernel admits only the mount's user and group IDs, and answers `EACCES` without a request.

**Fix.** A default path is mounted with `allow_other` for root, and for others if `/etc/fuse.conf` has `user_allow_other`. Its parent's mode 0700 keeps other users out.
Otherwise a run is refused if its command or script passes the mount's path to `sg` or `newgrp` with another group.

**Test.** `integration/test_default_paths.py::test_process_with_another_group_finds_the_files_or_is_refused`. `user_allow_other` was not tried.

**Remaining.** Without `allow_other`, any other change of group is unnoticed (`faults/test_mount_limits.py`): `fusermount3` refuses the option, and no request
arrives. Polling the descendants' IDs would miss short processes, and fail those that never use the mount. On other paths, `allow_other` would show other users
the names and attributes that the kernel has cached.

## Attempts

The launcher polled its descendants' group IDs every 50 ms, in place of relying on the command's text. It missed 10 of 10 runs of `setpriv --regid=1 ls {data}`, which exited with 0, and gave status 69 to
a run whose other group only slept. The search of the text stays, although it misses a command that is computed or in a second file, and refuses one that never runs.

## Proof

The kernel compares the IDs before it sends any request, so no server can notice. Only `allow_other` lifts that check. `fusermount3` refuses it without `user_allow_other`, and under a `--mount-path` it
would break the promise that only the user can read a mount. `tests/faults/test_mount_limits.py::test_process_with_another_group_finds_its_files_under_a_mount_path` is the expected failure.

Any tester, reviewer or developer that this file credits was a model.
