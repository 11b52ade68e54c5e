# How long a mount lives

**Problem.** The promise checker got 40 of 40 rows of fill values, with status 0, from a Zarr reader whose mount was removed:
after the agent's death, after a signal to `pinch mount`, and in a background process of a finished `pinch run`. The first fix
left three cases, each later reproduced by a test: `fusermount3 -u` under an idle reader, the exit of `pinch mount` after its
server was killed, and the descendants of a failed run.

No errno is safe. Zarr 3 raises on anything but `ENOENT`, but zarr 2 calls `os.path.isfile`, which swallows all of them. So a
request without a launcher behind it is answered correctly or not at all. Options without a figure were weighed, not measured.
All figures were taken on a busy machine.

| Option | Kept | Why |
| --- | --- | --- |
| Leave a dead mount (`ENOTCONN`) or a symbolic link loop | No | Protects zarr 3 alone, and leaves something to clean up |
| Block after the agent dies | No | A new agent takes little more code, and the server needs one for background processes anyway |
| Only `pinch mount` keeps a copy of the `/dev/fuse` descriptor | No | The protection ended with the command, and a mount in the background had none |
| A guard process keeps a copy until the readers exit | Yes | 7 MB of private memory. A run starts one only when its mount outlives it |
| A new server takes over the descriptor | No | It would not know the node IDs of written files, and would lack the last second's changes, so it could return old bytes |
| Count the sender of any request as a reader | No | File managers and shells look up names all the time. Opens, listings and reads count |
| A second signal unmounts | No | It detaches instead: the command exits, and the readers are still served |
| Keep the mount busy while it has readers | Yes | An `O_PATH` descriptor sends no request. An unmount right after a reader's exit fails for up to 0.1 s, which is the safe error |
| Learn of a reader's exit from a pidfd | No | The search for its forks takes 8 ms among 565 processes, so an immediate unmount would still lose the race |
| Mount again after an unmount | No | A reader finds the files absent in between |
| `pinch run` waits for descendants, or fails if any is left | No | An idle dask worker and a sleeping analysis look alike, so either would break ordinary jobs |
| `pinch run` leaves the server running for descendants | Yes | The result is the local copy's, whatever the analysis's status. The launcher is a subreaper, so a run without orphans only reads its list of children |
| Kill the descendants after status 69, or when the launcher is killed | Yes | They may already hold fill values, so serving them would not help |

A run with orphans waits up to 0.1 s for them, so that multiprocessing's resource tracker leaves no mount behind the run.
From the end of the analysis to the launcher's exit, alternately, in median milliseconds before and after the guard:
53 and 50 without orphans (21 runs each); 72 and 85, then 58 and 60, with a spawned pool (21 and 31 runs each).

A fork inherits an open array without any request. When a reader exits, the server finds its forks by `/proc/PID/auxv`, whose
randomized addresses survive fork but not exec.

## After the server's death

The server was killed 25 times under three zarr 2 readers that checked each row, 12 times together with `pinch mount`. All 75
readers blocked, none got a wrong value, and the mount was gone once they had been killed.

What failed on the way:

- A guard that only held the descriptor blocked `statfs`. Every `pinch run` calls that on the mounts of dead launchers, so one
  dead server would have blocked all of a user's runs. The guard now reads the requests, and answers `statfs` and the root's `getattr`.
- A process cannot be killed during a request that has been read (`request_wait_answer` in `fs/fuse/dev.c`). The guard answers
  killed processes, and gets the dead server's requests again with `FUSE_NOTIFY_RESEND` (Linux 6.9).
- A reader that looks up the same name as a blocked one waits uninterruptibly in `d_alloc_parallel`. It exits once that one is
  killed too, so the guard counts a reader with a pending fatal signal as gone.
- Python 3.11's `signal.sigtimedwait` returns an uninitialized `siginfo` if the process is stopped until after the timeout.
  `pinch mount` would have taken Ctrl-Z and `fg` for a signal to stop. It uses an interval timer instead.

## A replacement agent's `--max-fetch`

A killed agent gives no report, so it publishes its count and its limit in the arena's header, and the next one starts from them.
The set of blocks was lost, so a block that was read again counted twice. The server now keeps the set ([K28](bugs/bug-K28-background-fetch-count.md)).

## Ctrl-C in a reader

A trial server answered `EINTR` whenever SIGINT was pending. A reader of 16 MiB of ones stalled after 4 MiB (NumPy 2.4.6):

| Reader | After one SIGINT | After two |
| --- | --- | --- |
| `np.fromfile`, default handler | Still blocked | `KeyboardInterrupt` |
| `np.fromfile`, a handler that returns | Still blocked | **An array of full length with a quarter of the sum, and status 0** |
| `np.fromfile` under `asyncio.run` | Still blocked | The same wrong array, used before `KeyboardInterrupt` |
| `np.memmap` | Still blocked | Still blocked |

All Python handlers share one C handler, so the server cannot tell the first row from the next two. A stalled request therefore
ends only on SIGKILL, which the kernel substitutes for most fatal signals, or on SIGQUIT without a handler. On SIGINT, the server
writes the ways out to its log and to the reader's standard error, if that is a terminal or a pipe.

## A fixed path and an idle descendant

A later run with the same `--mount-path` first replaced a background mount that had no reader. A descendant that had not read yet
then got the other run's version, or absent files, with status 0. Such a run is now refused. The cost is that a daemon which an
analysis leaves behind blocks the path until it exits.

## A read that failed when the server was killed

In a promise check, a reader under `pinch mount` got `EIO` instead of blocking. A killed thread still takes a pending request, but
the kernel no longer faults its buffer in, and fails the request. New threads now touch their buffers first. A buffer that has been
swapped out, or the data of a `WRITE`, can still cause it. `test_request_buffer_is_resident_before_a_request_arrives` reads the server's page table.

## The wait for leftover processes

The wait for late writers, the server's delay and the launcher's wait for the unmount added up to 0.25 s, where 0.15 s had been promised. They now count
from the analysis's exit. With an idle orphan after a write, the launcher exited a median 0.14 s later than without the orphan, and 0.26 s before the change
(9 runs each, alternately, on a busy machine).
