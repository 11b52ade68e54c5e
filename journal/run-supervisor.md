# A run ends with its processes

## Problem

Processes could outlive their run. The mount server found them by a marker in a resource limit, kept serving them with a new agent, and merged their late writes into an
output directory that the next run might be using. Writes were lost (F55, F279, F391, F411), and a process under finite limits escaped a kill (F191).

## Options

| Option | Result |
| --- | --- |
| A cgroup | An ordinary user under Slurm cannot create one |
| A PID namespace | It changes process IDs, and needs a user namespace |
| The launcher as the only subreaper | Its SIGKILL leaves the processes running |
| **A forked supervisor outside the job's process group, with the launcher as a second subreaper** | Chosen. Either ends the run when the other dies. It has 2 MiB of private memory |

The launcher has three parts. `plan.py` turns options into mounts, a command and an environment. `supervisor.py` owns the processes. `exit_status.py` turns facts into a
status, and its test covers every combination of them.

## Decisions

- **The supervisor calls `fork` and `exec` itself.** `subprocess` returns only after the exec, which blocks if the program is in the mount and the server has died.
- **A signal ends the wait only if it follows the command's exit.** A batch system signals the whole job, a wrapper script dies at once, and its program is still saving a
  checkpoint. Sending the signal through the supervisor would have killed that program. The launcher dequeues such a signal before the SIGIO that announces the exit.
- **The timeout counts only while the launcher is not stopped.** The supervisor is in another process group, so Ctrl-Z does not stop it.
- **All processes are stopped before any is killed.** Otherwise a consumer sees the end of its pipe, and completes a truncated file.
- **Writers are found in `/proc`, by path, device and inode**, in descriptors and shared mappings. A path alone misses a container's bind mount. A process that is not dumpable
  cannot be inspected, which gives 74. A read lease would answer that for `{results}`, but NFS grants one only with a delegation.
- **Under job control, the supervisor stays in the session.** With `setsid`, the process group of `timeout` was orphaned, and a prompt read EIO as an empty answer, with status 0.
  Elsewhere it calls `setsid`, since a parent in the same session would let Ctrl-Z stop a job that no shell can continue.
- **Its name lacks "pinch"**, so that it outlives `pkill -9 pinch`. A process that survived such a kill wrote into the next run's `--mount-path`.
- **A visible mount records its run**, in case both are killed anyway. The next run there refuses while a process has that run in `PINCH_RUNS`. A session ID would not do: the user's shell has it too.
- **A dead supervisor gives 69.** It first gave 137, with no message, which the promise checker reported.

## Limits on resources

The early refusals of `process_limits.py` were deleted as guesses, and then restored. The threshold for address space is conservative: a run read 20 MiB correctly in 48 MiB.
But without the checks, 12 to 20 descriptors gave a traceback, 24 gave no progress for 15 s, and a limit of 6 processes gave 69 after the analysis had started.
