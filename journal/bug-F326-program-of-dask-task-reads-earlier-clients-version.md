# A dask task's program read the version of an earlier client

**Found by.** The second tester of the handles' fixes.

**Symptom.** A run had read version 1 on a standing worker. A later run's task started `pinch cat`, which read version 1, and the run read version 2.

**Cause.** A program kept the worker's environment, and so its agent, if that had all of the client's pins, even with others besides.

**Fix.** It keeps that environment only if each pin in it is the client's, or one with which the worker started.

**Cost.** More programs have an agent and a budget of their own.

**Open.** A pin that an earlier program made is in the worker's agent and not in its environment. If both clients have the same pins, the
later one's program gets that version of a dataset that neither client has opened. Two fixes were considered, and neither was tried:

- Compare the agent's pins (`request_run_pins`). The wrapper of `Popen` also runs while the worker starts its agent, so this could block.
- Give every program on a standing worker an agent of its own. Concurrent programs would then never share a budget.

**Test.** `test_dask_clients.py::test_program_of_a_task_reads_no_version_of_an_earlier_client`. Expected failure:
`test_program_of_a_task_reads_no_version_of_an_earlier_clients_program`.
