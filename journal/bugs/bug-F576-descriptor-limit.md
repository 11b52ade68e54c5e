# F576: an admitted descriptor limit crashed the mount server

**Found by** a model tester.

**Symptom.** Under `ulimit -n 128`, mapping many files gave EMFILE and status 69.

**Cause.** Readahead kept up to 512 descriptors whatever the limit.

**Fix.** It keeps at most a quarter of the limit. The script then showed a hang: a server that exited during its own OPEN never finished exiting. It now waits for that OPEN first.

**Cost.** Files are opened again more often below a limit of 2,048.

**Test.** `integration/test_process_limits.py::test_many_mapped_files_fit_the_descriptor_limit`.

A server that is *killed* during that OPEN hung the run too, in 1 of 25 kills at 2fda4512: its thread waits until the launcher closes the connection, and no SIGCHLD comes before.
The launcher now takes a zombie main thread for an exit (`integration/test_hung_helpers.py::test_run_ends_if_its_server_is_killed_during_its_own_open`).
