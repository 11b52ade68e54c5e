# F464: a stalled process blocked the end of unrelated runs

**Found by** the tester of the mount's fixes. Rank 3. One run mapped a file in several threads, and stalled on paused storage nodes. A run of another cluster, with a short
background writer, did not end until that read was answered, 292 s later. In the same minutes, the load tester had 34 runs time out, and two killed runs kept their pipes open for 105 s.
Its harness read the same files as Pinch, so those timeouts are not all shown to be Pinch's.

**Cause.** The search for a run's descendants read `/proc/PID/environ` of every process without the run's marker. That read needs the process's mmap lock, which a thread
holds while its `mmap` waits for a page that another thread is faulting in. The mount server, its guard and the watchdog search, at a run's end and after a kill.
The other scans of all processes read only `stat`, `auxv`, `comm` and descriptors, which need no such lock.

**Fix.** Threads do the search, and another continues it after 0.2 s. A process has at most one such read pending. One that cannot be read yet may be a descendant, so:

- It keeps the mount in the background, unless it is older than the server. The run ends.
- A kill waits 2 s for it, and then leaves the search to a separate process, which holds no pipe or lock of the run.

A filter on the start time or the marker alone would not do. The stalled process may be newer, and the descendants of a nested run, or under a finite `ulimit -x`, have only the variable.

**Test.** `tests/integration/test_blocked_environment.py`. It mounts a FIFO over those files of `/proc`, in a PID namespace. The tester's script was not run again with the fix:
a real stall blocks `ps` for the whole machine, also from within a PID namespace.

**Cost.** A thread for each search. Each newly blocked process adds 0.2 s. A mount whose background processes have exited stays until a newer stalled process continues, and one whose server
was killed, until any does. A stalled descendant that has neither the marker nor a parent in the run is killed only when its stall ends, as before, but the mount no longer waits for that unless it is a reader.

Any tester, reviewer or developer that this file credits was a model.
