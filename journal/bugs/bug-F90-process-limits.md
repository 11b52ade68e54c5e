# F90: the agent or the mount server died at a limit, and `pinch run` waited for a hung one

**Found by** the stress tester, under `ulimit -v` and `ulimit -n`. Once the agent deadlocked instead, and `pinch run` ignored SIGTERM.

| Cause | Fix |
| --- | --- |
| Each thread mapped a stack of 8 MiB, and in the agent a heap of 64 MiB | Under `ulimit -v`: one heap and stacks of 2 MiB |
| The mount started up to 128 threads, and any thread that could not start ended its process | The pool grows only within the limits on address space, descriptors and processes. Other work waits for an existing thread, or runs in the caller's |
| Each reading thread kept one of the agent's descriptors, and `accept` raised `EMFILE` | Near the limit, the greeting tells a reader to disconnect after each use, and further ones wait in the backlog |
| Lower limits crashed the agent's imports, with status 69 | The launcher refuses them with 75 |
| The launcher waited for its helpers without a timeout, with signals blocked | A thread of the launcher kills a helper that has stopped waking up, which fails the run like any other death |

Making readers wait for a descriptor is not enough: threads keep theirs until they end, and may wait for each other. The first version counted only the readers, and
hung under `ulimit -n 32`, where the agent's own files took the rest. It now also goes by the descriptor's number, and fails after 30 s without any.

The detector reads context switches from `/proc`, so it needs no message and works with a shared agent of any release. It does not see a
hang before the analysis starts, when a signal still ends the launcher.

**Test.** `integration/test_process_limits.py`, and the scripts `address_space_limit_crashes_run` and `descriptor_limit_crashes_agent`.

**Cost.** Fewer concurrent misses under low limits, and one thread in the launcher. If more threads are stalled at `--max-fetch` than the agent has descriptors, `pinch limit`
waits behind them.

## A helper that spins or is partly deadlocked

**Cause.** The detector counted any running or waking thread as progress. No such hang has been reported in a real run, so both rules need positive evidence, and neither uses wall time.

| Hang | Fix |
| --- | --- |
| A spin | `SpinMeter` counts user CPU time since the last write system call, and for the agent also since the last read or sleep. It counts nothing if 2% of that time was in the kernel, as when a server answers sockets or renames files. The timeouts are those of a deadlock |
| Deadlocked requests, while the server's main thread wakes up | That thread ends the server if, for 300 checks, every thread that has a request sleeps in `futex` without a context switch |

The age of the oldest request is no evidence: a healthy one waits without a bound at `--max-fetch` or for the output directory.

**Not seen.** A loop that itself does I/O looks like work to these rules. Where the kernel hides `wchan` or `/proc/PID/io`, the respective rule does nothing.

**Tests.** `integration/test_hung_helpers.py` injects each hang into a real run. `unit/test_hang_detector.py` has saturated and starved processes that must survive.

**Cost.** Two more reads of `/proc` a second for each helper, and one for each waiting request.

## Attempts

The agent's event loop restarted an `ITIMER_PROF` timer at each poll, so that the kernel ended an agent that had used a timeout's worth of CPU time without returning to its loop.
With a timeout of 1.5 s, the expected failure passed under `pytest --runxfail`: **it detects this loop in the agent.** It was not adopted, for two results of injections like those in `test_hung_helpers.py`:

- A callback that wrote for twice the timeout and then returned gave status 69, where the run succeeds without the timer. The timer cannot tell long work from a loop.
- A loop of 12 s with writes in a request of the mount server was not detected. That server has no event loop, and its main thread goes on waking up.

That timer is now in use for the agent and the gateway, with 60 s (`test_run_ends_if_its_agent_spins_with_writes`). A callback that computes for so long has stalled every read, so it counts as a hang.
The timer also needs no access to `/proc`, which a user namespace denies. Such a loop in the mount server remains undetected. All of these loops are injected: no real run has shown one.

Any tester, reviewer or developer that this file credits was a model.
