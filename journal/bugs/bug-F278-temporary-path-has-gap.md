# F278: files under a temporary path were absent for a moment at its run's end

**Found by** the tester of the mount's fixes. In job arrays without faults, 10 of 54 tasks that only called `stat` missed a file, with status 0.

**Cause.** The server unmounted, removed the directory, created the symlink and exited, in that order.

**Fix.** It first fills the covered directory with a link for each top-level name, then unmounts, and exchanges the directory for the symlink in one step. It
answers the lookups that had entered the mount for up to 0.25 s. A later run deletes the directory, which a lookup may have entered too.

**Test.** `tests/integration/test_stored_paths.py::test_temporary_path_has_no_gap_at_the_end_of_its_run`. In four overlapping jobs that polled each other's recent paths,
all 157 runs exited with 0 and found every file.

**Cost.** Up to 10,000 symlinks at the end of a concurrent run, and that wait if something still refers to the mount.

**Remaining.** Between the unmount and the exchange, a tree walk that starts at the top skips the links. There are none if the version has over 10,000
top-level names, or if the server has not loaded them and no other run has opened a file.

With the server stopped after the unmount, `os.walk` found 3 of 5 files, with status 0. The expected failure is `test_tree_walk_of_a_temporary_path_has_no_gap_at_the_end_of_its_run`.

## Attempts

Linux renames no mount point of the caller's namespace, so the unmount and the exchange are two steps, and a walk between them sees the covered directory.
Both attempts ran under `pytest --runxfail tests/integration/test_stored_paths.py -k has_no_gap`, and under a copy of the expected failure that calls `find -type f`.

1. **A real directory for each of the version's, and a link for each file.** `os.walk` found all 5 files, but `find -type f` did not, since it skips links. The end of a run also has to
   list the whole version, and 100,000 links alone took 3.6 s. This one failed.
2. **An exchange from another mount namespace.** A thread unshares its namespace, unmounts its copy, and exchanges the paths. The mount moves with its directory, and is detached at the retired path.
   **As root, it works:** both walks found all 5 files. Without `CAP_SYS_ADMIN` (`setpriv --bounding-set=-sys_admin`), it fails with `EPERM`, and under `unshare -Urm` an inherited mount cannot be unmounted,
   so ordinary users keep the gap. It was not adopted for root either: it is a second way to end a mount, of about 25 lines, whose effect on the processes that watch the mount table was not examined.
   Both cases of `test_temporary_path_has_no_gap_at_the_end_of_its_run` fail with it, since they stop the main thread at the present steps.

Any tester, reviewer or developer that this file credits was a model.
