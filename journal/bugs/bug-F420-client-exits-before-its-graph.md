# A subprocess's `fire_and_forget` tasks were refused

**Found by.** The second tester of the handles' fixes. A variant of F394.

**Symptom.** A subprocess of the cluster's script submitted a URL as text and closed its client. The task failed, which only the worker logged.

**Cause.** The scheduler looked for the client's socket when it processed the graph, and the socket was gone.

**Fix.** It identifies a client when that connects.

**Cost.** One scan of the machine's sockets for each client of a script's own scheduler: 0.14 s on a busy machine.

**Test.** `test_dask_clients.py::test_subprocess_of_the_host_is_identified_when_it_connects`.

Any tester, reviewer or developer that this file credits was a model.
