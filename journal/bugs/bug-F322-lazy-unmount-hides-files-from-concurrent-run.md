# F322: a lazy unmount of the version's path hid files from a concurrent run

**Found by** the tester of stored paths. The concurrent run found no files there, and exited with 0.

**Cause.** It saw an unmount only once the path's server had exited, and an open file keeps that server.

**Fix.** When the analysis exits, the launcher checks that each path which it has joined is still mounted, and otherwise exits with 69. The check precedes the
end of the run's own server, after which a new run may remove a dead mount.

**Test.** `tests/integration/test_stored_path_lifetime.py::test_lazy_unmount_of_the_version_s_busy_path_fails_its_dependents`.

**Cost.** The run fails even if it has followed no stored path, as after a forced unmount.

## A run that starts after the unmount

It took the path for one in another mount namespace, and found files absent with status 0.

**Fix.** A server sends the ID of its mount namespace with the connection. A run of that namespace which finds neither a mount nor fallback links mounts the version there again.
Launchers compare the device of the mount that they have joined, so the runs that were there during the unmount still fail.

**Test.** `test_run_that_starts_after_a_lazy_unmount_finds_a_stored_path`, in the same file.

Any tester, reviewer or developer that this file credits was a model.
