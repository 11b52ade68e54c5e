# F331: a run was told that a temporary path's server was killed

**Found by** the tester of stored paths. A run that looped `cat` over the paths of short tasks exited with 69, although no process was killed.

**Cause.** The last close in a detached mount ends the connection before the server reads its RELEASE. The server took the file for open, and left the record that stands for its kill.
It also exited 0.25 s after the unmount if a file was still open.

**Fix.** The server of a redirected path stays, in the background, until those files are closed or the connection has ended, and then removes its records.

**Test.** `tests/integration/test_stored_path_lifetime.py::test_file_is_opened_under_a_temporary_path_just_before_its_unmount`. The tester's loop failed 1 of 8 runs before, and 0 of 12 after.

Any tester, reviewer or developer that this file credits was a model.
