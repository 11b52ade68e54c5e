# F183: one handled SIGINT lowered the hang timeout to 10 s for the rest of the run

**Found by** the tester of the worker's limits, as a regression of [F90](bug-F90-process-limits.md). Long after the signal, a pause of 15 s of the output directory's FUSE file system
got the mount server killed: status 69, and the results in `failed-*`.

**Cause.** The lower timeout was never undone. Also, a wait for a FUSE reply is an interruptible sleep, which looked like a deadlock, so any timeout could kill a healthy server, such as one
that syncs a large output to sshfs.

**Fix.** A signal shortens only the timeout of a hang that is in progress. A helper that waits for a file system has no timeout: its state is D, or its `wchan` names a FUSE request or a
file lock. That now includes the agent. Since a kernel may hide `wchan`, a mount server that is not stopped keeps ten times the timeout after a signal too.

**Test.** `unit/test_hang_detector.py`, and the script `worker_handled_interrupt_shortens_hang_timeout`.

**Cost.** A deadlocked mount server ends 100 s after a signal instead of 10. A run whose output directory hangs waits for it, as any program would; SIGKILL ends the launcher.

Any tester, reviewer or developer that this file credits was a model.
