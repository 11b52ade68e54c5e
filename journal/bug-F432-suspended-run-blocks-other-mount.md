# F432: a suspended run blocked the run whose path it had followed

**Found by** the mount's developer, when a test for [F188](bug-F188-stored-path-vanishes.md) hung. Rank 3. A run had a file open under a concurrent run's path, and was then suspended with its agent,
as by a batch system. The other run did not end until it was resumed. If a read was in flight, every request to that mount could block too.

**Cause.** A new connection to an agent waits for its greeting. The server opened one to learn whether a process's run had ended, also in its main thread, and one for each thread that
read for that run, while it was the only thread that took requests.

**Fix.** The first check only connects. A thread passes the lead before it connects to another run's agent.

**Test.** `tests/integration/test_suspended_reader.py`.

**Cost.** One thread switch for each new connection to a concurrent run's agent.
