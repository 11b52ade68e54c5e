# F323: without `fusermount3`, a stored temporary path had absent files

**Found by** the tester of stored paths. A later run got `ENOENT`, and a sibling task `EACCES`, with status 0. A regression against 820a07a.

**Cause.** A temporary path in a namespace was removed after its run, and not redirected.

**Fix.** Each starting run replaces the stale symlink of such a path with one to the version's, which leads to that run's own mount.

**Test.** `tests/integration/test_stored_path_lifetime.py::test_namespace_s_temporary_path_leads_to_the_version_in_later_runs`.

**Cost.** Each such run leaves a directory with one symlink in `/tmp/pinch-mounts-UID`, which each later start examines.

**Remaining.** Runs that overlap the storing run still cannot read its path, and exit with 0
(`tests/faults/test_mount_limits.py::test_run_in_a_namespace_finds_the_temporary_path_of_a_running_one`). Left to try: put a version's temporary paths in one directory,
with a fixed number of names, so that each run can cover all of them with symlinks to its own mount.
