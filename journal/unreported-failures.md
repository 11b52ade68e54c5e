# Failures that no exit status reports

[unswallowable-failures.md](unswallowable-failures.md) has replaced this design.

**Problem.** Without a launcher, the exit handler of `import pinch` was the only report of a swallowed failure, and it asked only
the agent. `tests/libraries/test_unreported_failures.py` and `test_linked_files.py` got a wrong result with status 0 from:

- a worker whose main process never imports `pinch`, a worker's worker, a child of `os.fork`, and a Jupyter kernel;
- an agent that a worker had started and that then died, and any refused or failed open, where there is no agent to ask;
- `EMFILE` when a new thread connects to the agent, which zarr 2 turned into fill values like any `OSError`;
- threads that share a file object, which got the same bytes twice (`backend_behavior.py`);
- h5py's virtual datasets and external links, and tifffile's multi-file OME series ("Missing data are zeroed").

## When the main process has no exit handler

These options were weighed, not measured.

| Option | Kept | Why |
| --- | --- | --- |
| Print the error and raise it | No | The status stays 0 |
| End the worker, or raise a `BaseException` | Only for an orphan | `Pool` then hangs with no chance of recovery, and a bare `Process` ignores its worker's exit code |
| Signal the main process | No | No signal of ours reaches user code |
| A `.pth` file that gives every interpreter the handler | No | It would give status 69 and no wait, but it is a start-up hook in programs that never use Pinch |
| Send the main process a pickle that imports `pinch` | No | It needs a patch of multiprocessing's queues |
| Wait, and say why on standard error | Yes | As under `pinch mount`. Most outages end, and the result is then right |

The agent of such a script has no stall timeout, even if the worker passes one, and a failed open is repeated every 3 s. After an
error that no retry cures (a dead agent, a linked file), the worker waits until the main process exits or imports `pinch`. That is
a hang with a message, accepted because the alternative is a wrong result. One line, `import pinch`, turns it into status 69.

A kernel waits for data in the same way. Its other errors derive from `BaseException`, which IPython shows and `nbconvert` counts,
since ending the kernel would lose the user's variables. A refusal stays an `AdmissionError` there, and is printed.
`dask worker` is treated like a kernel, since its exit status is not its client's. That client hung on the
`BaseException`, so it is pickled as a `PinchError`.

## The script's record

Workers must know whether a handler exists, and must reach it without the agent. An environment variable would miss workers that
started before the import, and would leak into unrelated scripts. So `import pinch` creates a memory file, which workers find in
`/proc/PID/fd` and append to. The main process is the nearest ancestor that is neither a fork
nor started by multiprocessing. That also gives nested workers one agent.

A refusal is withdrawn if the same process is then admitted with other options. Admission with the same options withdraws nothing:
a loop that skips a subject on any exception would otherwise end with status 0.

## Safe when a guess is wrong

The first design recognized workers by their command line and forks by `/proc/PID/auxv`, and took every other process for a script
whose exit handler would run. Each wrong guess gave status 0: Python 3.14 starts its fork server with another command, equal vectors
prove nothing without address randomization, and `os._exit`, `exec` and finalizers bypass the handler.

| Question | Evidence now | If it is wrong or absent |
| --- | --- | --- |
| Is this process a worker? | It says so in its record's name, from `multiprocessing`'s own state | |
| Is an ancestor a fork? | The kernel's `PF_FORKNOEXEC` flag | |
| Is an ancestor without a script's record a spawned worker? | The same executable as its parent, and a shared pipe above descriptor 2 | The search stops at a process without a script's record, and the reader waits |
| Will the handler run? | Not assumed: a seccomp filter forbids status 0 after a failure | Without seccomp, the process exits at the failure |
| Does a client see the exit status? | Not assumed if the process has a TCP socket, or a Unix stream to a process other than its child | A script exits with status 69 instead of raising |

These options were weighed, not measured:

| Option | Why not |
| --- | --- |
| Always exit at the failure | Certain and simple, but no script could catch the error or run `finally`, and its pools would be orphaned |
| Exit when the exception object is released | Futures and reference cycles keep it, so it is not certain |
| Write to the record of every ancestor | A driver that imports `pinch` and retries a failed subprocess would itself fail |
| Fork at the failure, and let the parent set the status | The child loses every other thread, such as Zarr's |
| Restrict the filter to the address of this process's `_exit` | Subprocesses would be spared, but so would `exec` |

What remains is a failure that only a worker had, followed by `os._exit` in the main process: Pinch has no thread there to install the filter.

The run ends in the finalizer of an `atexit` handler, since `atexit` releases its handlers after calling all of them. That replaced a
special case for `multiprocessing`, and lets handlers that were registered before `import pinch` read. Two wrong guesses: Python 3.14
releases the handlers in a forked worker before it marks the process as one, and the builtin `open` is gone when the last finalizers run.
