# How long a mount lives

**Problem.** The promise checker got 40 of 40 rows of fill values, with status 0, from a Zarr reader whose mount was removed:
after the agent's death, after a signal to `pinch mount`, and in a background process of a finished `pinch run`.

No errno is safe. Zarr 3 raises on anything but `ENOENT`, but zarr 2 calls `os.path.isfile`, which swallows all of them. So a
request without a launcher behind it is answered correctly or not at all. The options below were weighed, not measured.

| Option | Kept | Why |
| --- | --- | --- |
| Leave a dead mount (`ENOTCONN`) or a symbolic link loop | Only after the server's death | Protects zarr 3 alone, and leaves something to clean up |
| Block after the agent dies | No | A new agent takes little more code, and the server needs one for background processes anyway |
| `pinch mount` keeps a copy of the `/dev/fuse` descriptor | Yes | The server's death then blocks requests. A new server would not know the overlay's node IDs |
| Count the sender of any request as a reader | No | File managers and shells look up names all the time. Opens, listings and reads count |
| A second signal unmounts | No | It detaches instead: the command exits, and the readers are still served |
| Keep the mount busy, so that `fusermount3 -u` fails | No | The server learns late that a reader has exited, so an unmount right after one would fail at random |
| `pinch run` waits for descendants, or fails if any is left | No | An idle dask worker and a sleeping analysis look alike, so either would break ordinary jobs |
| `pinch run` leaves the server running for descendants | Yes | The result is the local copy's. The launcher is a subreaper, so a run without orphans only reads its list of children |

A run with orphans waits up to 0.1 s for them, so that multiprocessing's resource tracker leaves no mount behind the run.

A fork inherits an open array without any request. At a stop, the server finds forks by `/proc/PID/auxv`, whose randomized
addresses survive fork but not exec.

## Ctrl-C in a reader

The server cannot know whether a SIGINT handler will raise, and FUSE does not accept `ERESTARTSYS` as a reply, so it cannot let the
handler run and restart the call. `EINTR` truncates `np.fromfile` and makes `isfile` false. A stalled request now ends only on
SIGKILL, which the kernel substitutes for most fatal signals, or on SIGQUIT without a handler.
