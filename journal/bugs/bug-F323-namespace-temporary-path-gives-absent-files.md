# F323: without `fusermount3`, a stored temporary path had absent files

**Found by** the tester of stored paths. A later run got `ENOENT`, and a sibling task `EACCES`, with status 0. A regression against 820a07a.

**Cause.** A temporary path in a namespace was removed after its run, and not redirected.

**Fix.** The temporary paths of a version are 256 fixed names in its directory. In its own namespace, each run covers that directory with symlinks to its own mount, so it also reads the
paths of runs that start after it. Outside, each starting run turns the stale symlink of an ended run into one to the version's path.

**Test.** `tests/integration/test_stored_path_lifetime.py::test_runs_in_namespaces_find_each_other_s_paths` and `test_namespace_s_temporary_path_leads_to_the_version_in_later_runs`.

**Cost.** Each run in a namespace creates 256 symlinks in a tmpfs. A version leaves at most 256 in `/tmp/pinch-mounts-UID`.

## Proof

A run that is nested in a run of the same version, or that finds all 256 names taken, has a unique path. Other runs can read it only if they start after it has ended.
The nested run cannot take a fixed name: in the enclosing namespace, each of them must lead to the enclosing run's mount, and its analysis may use either path.
A name that is unknown at a run's start cannot be covered, and the kernel refuses `/proc/PID/root` of a sibling user namespace without a request.
`tests/faults/test_mount_limits.py::test_run_in_a_namespace_finds_the_path_of_another_run_s_nested_run` is the expected failure for the nested run, and
`test_run_in_a_namespace_finds_the_path_of_a_run_beyond_the_fixed_names` there for the other, with 1 fixed name in place of 256.

Any tester, reviewer or developer that this file credits was a model.
