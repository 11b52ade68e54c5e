# A stored `{data}` path vanished during a concurrent run

Found by the runs tester. A run with a temporary path summed an HDF5 virtual dataset to 0 instead of 7,000, with status 0,
after the run that had the version's path had ended. It was a regression from the fix of F48.

**Cause.** Nothing kept the version's path for the second run.

**Fix.** A run that finds the path occupied takes a shared lock as its dependent. The server stays while that lock is held,
and takes it exclusively before it unmounts. A run that arrives after that waits, and gets the path. In a namespace, the stored path
is a symlink to the run's own mount.

**Test.** `tests/integration/test_default_paths.py::test_stored_path_outlasts_the_run_that_had_it`.

## Following the stored path

That fix gave status 69 for any open there, where 820a07a had given the right answer. A stored temporary path was absent in later runs.

**Fix.** The server serves another run of the version whatever both mounts have unchanged, which it checks with `lstat` in that run's mount: at
an open, a close, a listing, a `readlink`, a lookup of an absent name, and a `stat` of a changed file. A difference or a write gives 69. Data comes
from the reading run's own agent, so the budget, `--max-fetch`, the trace and failures are its own. A temporary path becomes a symlink to the
version's when its run ends. If a temporary path's server is killed, the runs that had used it fail.

| Rejected | Why |
| --- | --- |
| The version's path for every run, each in a namespace, as in 820a07a | Outside workers would read and write the first run's mount, for any run |
| A namespace only to bind the run's mount over the stored path | A daemon in it misses later mounts, unless `/tmp` propagates them. Without root, `sudo` would depend on other runs |
| A symlink that depends on the caller | Tools store the resolved path, and it needs a daemon |

**Test.** `tests/integration/test_concurrent_runs.py`. In 211 runs of two or four overlapping jobs that wrote a result and followed stored paths,
each exited with 0 and found every file.

**Cost.** The kernel no longer caches an absent name on a default path, nor a changed file's attributes. On a busy machine, a repeated lookup of an absent
name takes 30 to 45 microseconds instead of 2, and a `stat` of a new file 23 to 28 instead of 17 to 20. Each concurrent run leaves a symlink in
`/tmp/pinch-mounts-UID`. One server stays while runs of the version overlap.

## The kill of the path's server

A dependent's server used to replace a dead mount with a symlink to its own. Until then the kernel answered by itself. A batch system that kills what a
task leaves makes that ordinary: in 97 runs of four jobs that polled stored paths every millisecond, 21 exited with 69 and 5 missed a file with status 0.

**Fix.** The mount is never replaced while a run depends on it. Before its analysis starts, each dependent gets a copy of the `/dev/fuse` descriptor, so
after any kill requests block. The dependent that gets the dead server's lock starts a *successor*, a server without a run, on the same connection. Node IDs
are manifest ordinals, so open files, mappings and working directories stay valid, and `FUSE_NOTIFY_RESEND` returns the requests that the dead server had read.
A file in shared memory has the rest: the arguments of INIT, and the version's entries that the dead server had changed, which the kernel may still
cache and which therefore fail their reader. A run that cannot start a successor fails before it closes its copy.

| Rejected | Why |
| --- | --- |
| A mount namespace for each dependent, with its own mount on the version's path | It would also answer F238. But without root, `sudo`, `ssh` and `chgrp` would fail in all tasks of an array but one, whether or not they follow a stored path. Where `/tmp` propagates no mounts, as in a container, a worker that such a task starts would find later runs' paths empty, and a run nested in it would be absent outside: F48's fill values again. Machines without user namespaces would still need this fix |
| An ending run hands its path to a dependent | It covers no cancelled task, and no file that is open in the old mount |
| Failing every dependent | One cancelled task would fail its array |

**Test.** `tests/integration/test_mount_succession.py`. In the same experiment, with three in ten tasks also cancelled at a random time, all 324
runs that ended by themselves exited with 0 and found every file. A reader of three processes got no error during 106 kills of successors.

**Cost.** A dependent's server has one sleeping thread and four descriptors. A successor and its guard are two further processes in that dependent's
job, and requests wait for its start. A run waits up to 3 s at its start for a suspended server.

**Remaining.**

- Before Linux 6.9, the kernel cannot repeat a request. The successor fails each lost one, and with it all dependents, since the caller is unknown.
  `tests/faults/test_mount_without_resend.py::test_run_outlives_a_kill_of_the_path_s_server_during_its_read[False]` makes the kernel refuse the notification, and is the
  expected failure. No such kernel was run. Keeping the requests in shared memory [was tried for the guard](bug-K25-gc-during-migration.md#attempts).
- No run holds the connection of a *temporary* path. After its server's kill, a run that had not used the path before finds files absent
  (`tests/faults/test_mount_limits.py::test_temporary_path_of_a_killed_run_has_no_absent_files`). That includes a server that stays for a reader after its run's end, and that a batch
  system kills (`test_temporary_path_has_no_absent_files_after_the_kill_of_an_ended_run_s_server`). Then the next run that starts turns the path into a symlink.
- A forced unmount of the path fails its dependents. An earlier form of this fix mounted it again instead, and in one of 115 runs a read got `ECONNABORTED`
  with status 0. The cause was not found, and it did not recur.

## Attempts

Both were built for the killed server of a temporary path, and made its expected failure pass.

| Attempt | Result |
| --- | --- |
| A run fails if the server of any temporary path of its version was killed | The kill of one of three tasks gave all three status 69, although none had followed a stored path |
| Each server copies the connection of every other with `pidfd_getfd`. After a kill, it turns the path into a symlink, and answers the blocked requests with `ESTALE` | A reader that polled the path still missed its file, with status 0, in 3 of 12 kills (12 to 843 of 3,000 calls). While a holder was suspended, the killed run hung instead of exiting with 69. Yama refuses the call without root |

Any tester, reviewer or developer that this file credits was a model.
