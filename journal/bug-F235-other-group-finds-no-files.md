# F235: under `sg`, the analysis found no files

**Found by** the tester of the clients. `pinch run study -- sg GROUP -c "python analysis.py {data}"` summed an empty glob, with status 0. Also at 820a07a.

**Cause.** Without `allow_other`, the kernel admits only the mount's user and group IDs, and answers `EACCES` without a request.

**Fix.** A default path is mounted with `allow_other` for root, and for others if `/etc/fuse.conf` has `user_allow_other`. Its parent's mode 0700 keeps other users out.
Otherwise a run is refused if its command or script passes the mount's path to `sg` or `newgrp` with another group.

**Test.** `integration/test_default_paths.py::test_process_with_another_group_finds_the_files_or_is_refused`. `user_allow_other` was not tried.

**Remaining.** Without `allow_other`, any other change of group is unnoticed (`faults/test_mount_limits.py`): `fusermount3` refuses the option, and no request
arrives. Polling the descendants' IDs would miss short processes, and fail those that never use the mount. On other paths, `allow_other` would show other users
the names and attributes that the kernel has cached.
