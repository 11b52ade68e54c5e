# `COMMAND > {data}/x &` lost its file

Found by the runs tester. 17 to 20 of 20 such runs exited with 0, and an absent or empty file.

**Cause.** A new process counted as starting only in the states R and D, but one that waits for a FUSE reply is in S. A
change counted from its start, and the mount closed some time after the last check.

**Fix.** A new process, or its new child, also counts while its `wchan` is in FUSE, or if it has run between two scans. A
change counts until its end. The last check and the closing share the overlay's lock.

**Test.** `tests/integration/test_output_integrity.py::test_background_redirection_finishes_its_file`.

A process that has used over 50 ms of CPU, or sleeps, before it opens its file cannot be told from a daemon
that only reads. It is a late writer, which [F55](bug-F55-background-writer-cut-off.md) covers.

Any tester, reviewer or developer that this file credits was a model.
