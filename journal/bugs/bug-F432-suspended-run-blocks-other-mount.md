# F432: a suspended run blocked the run whose path it had followed

**Found by** the mount's developer, when a test for [F188](bug-F188-stored-path-vanishes.md) hung. Rank 3. A run had a file open under a concurrent run's path, and was then suspended with its agent,
as by a batch system. The other run did not end until it was resumed. If a read was in flight, every request to that mount could block too.

**Cause.** A new connection to an agent waits for its greeting. The server opened one to learn whether a process's run had ended, also in its main thread, and one for each thread that
read for that run, while it was the only thread that took requests.

**Fix.** The first check only connects. A thread passes the lead before it connects to another run's agent.

**Test.** `tests/integration/test_suspended_reader.py`.

**Cost.** One thread switch for each new connection to a concurrent run's agent.

**Remaining.** If the run is suspended during a lookup under that path, the server waits for that run's mount, to compare the entry. The kernel holds the directory's lock meanwhile, so a change to
that directory waits until the run is resumed. `test_directory_changes_while_a_suspended_run_looks_up_a_name_in_it` is the expected failure. The tester of this fix
found it, and the same wait for a page's lock during a fault, in 1 of 37 rounds.

## Attempts

The query to the other server got a timeout of 2 s, after which a separate thread fails that run. The expected failure still failed, and where the request then waited was not determined. The server also
calls `lstat` in that run's mount, which no timeout can end. It was not kept: at best it fails a job for having been suspended, to end a wait.

Any tester, reviewer or developer that this file credits was a model.
