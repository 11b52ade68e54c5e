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
version's when its run ends. If the path's server is killed, a dependent's server takes the path
([F209](bug-F209-dead-server-blocks-other-runs.md)), and the runs that had used the dead one fail.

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

**Remaining.** Between the kill of the path's server and its replacement, the kernel answers by itself, so a run that has opened nothing there is not failed
(`tests/faults/test_mount_limits.py` stretches that time). Failing every dependent would let one cancelled task fail its whole job array. A `stat`
alone, of a file that only the reading run has changed, gives the version's attributes from the kernel's cache.

A batch system that kills what a task leaves makes that kill ordinary. In 97 runs of four jobs that polled stored paths every millisecond, with such a kill after
each, 21 exited with 69 and 5 missed a file with status 0. Three in ten of those analyses only called `stat`; whether the five were among them was not recorded.
Left to try: an ending run hands its path to a dependent before it exits, by exchanging the directory of fallback links for a symlink (`RENAME_EXCHANGE`).
