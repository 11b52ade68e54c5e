# A failed read without a launcher

This replaces the design in [unreported-failures.md](unreported-failures.md).

## The problem

A script could catch a failed read, so Pinch changed its exit status afterwards: with an exit handler, wrappers of `os._exit` and `os.exec*`, a
signal handler, record files and a seccomp filter. `import pinch` installed most of them, and a native exit or a task worker without a socket still
gave status 0 (K7).

## Options

| Option | Outcome |
| --- | --- |
| Raise a `BaseException` | On a mock file system, DuckDB caught it, a thread or an unchecked future gave status 0, and pools hung |
| Never return: end the script, or wait in a service | Chosen. Twelve readers of a lost chunk, each below `except BaseException`: 69 for the five in the main process, 137 for the seven pools, and none printed a result |

## Which process is ended

A wrong decision chooses between exiting and waiting, never a result. It can still hang a job or kill an innocent process.

- The prototype killed a main process only if that had opened a dataset itself. So `Pool().map(read, urls)` waited forever on a rented worker. Now a
  worker ends any main process that is no known service, and `PINCH_ON_FAILURE` states the choice for others.
- That made the old test for a spawned worker, a pipe shared with its parent, too weak: a workflow manager shares one with any child that gets
  `pass_fds`. A worker must now also have the command line of `multiprocessing` or loky. That spares the resource tracker too, which removes semaphores.
- A process raises only if a launcher will report the failure: its agent has recorded it before the run's end, or the agent is dead and the launcher
  is an ancestor. The prototype also raised in a step that had outlived its run.
- A service retries an open every 3 s. The prototype waited forever, even after the cluster had returned.

## The summary and the history

The script's exit handler asks the agent to print the summary, record the run and store the trace. If no handler runs, the agent does so at the
script's exit.

I first meant to finish the agent in that handler, as before. But it is now registered at the first open, so handlers of the script and of
`multiprocessing`, which joins running workers, can come later. Their reads would have failed. So the agent lasts until the process exits. That had
one cost: a shared agent could refuse the next script while the previous one's agent was still exiting. It now waits for such a run.

Python does not reveal the argument of `sys.exit`. `exit_status_file.py` got it from libc's `on_exit`, for `save --from`, which is gone. A script's
status in the history is now `unknown`, unless a read failed or an exception ended it.

## Programs that outlive the script

A detached job that had joined its submitter's agent failed when the submitter exited.

| Option | Outcome |
| --- | --- |
| A program never shares the agent | Not built: the script could ignore its failure, and each program would take a budget |
| A new session means a separate run | Not built: it is a guess, and `nohup` keeps the session |
| Start another agent once the first is lost | Not built: every read in flight has the old agent's file IDs |
| The program keeps a connection that has sent `KeepRun`, and the agent waits for it | Chosen. A plain fork keeps the run in the same way |

## Two limits that stay

- pytest replaces descriptor 2 with an unlinked file before it imports any test, so Pinch never sees the real standard error. Finding that takes
  a guess among descriptors, or a plugin that every pytest of the environment would load.
- Zarr runs a URL's reads in its own executor, and a notebook's interrupt reaches only the main thread, so nothing tells those reads that they were
  abandoned. A separate, unbounded executor would cure only `get_store`, and leak a thread and a connection for each such read.
