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

The detector reads context switches from `/proc`, so it needs no message and works with a shared agent of any release. It does not see a helper that spins, a mount server
in which only some threads are deadlocked, or a hang before the analysis starts, when a signal still ends the launcher.

**Test.** `integration/test_process_limits.py`, and the scripts `address_space_limit_crashes_run` and `descriptor_limit_crashes_agent`.

**Cost.** Fewer concurrent misses under low limits, and one thread in the launcher. If more threads are stalled at `--max-fetch` than the agent has descriptors, `pinch limit`
waits behind them.

## Open: a helper that spins or is partly deadlocked

A fix was **not attempted**. The detector counts any running or waking thread as progress. A limit on CPU time would also kill a busy, healthy helper, so a fix needs a heartbeat
from the agent's event loop, and the age of the mount server's oldest request. No such hang has been reported in a real run.

The expected failure is `unit/test_hang_detector.py::test_hung_process_with_a_running_thread_is_killed`, with small programs in the helpers' roles.
