# A dask task's program read the version of an earlier client

**Found by.** The second tester of the handles' fixes.

**Symptom.** A run had read version 1 on a standing worker. A later run's task started `pinch cat`, which read version 1, and the run read version 2.

**Cause.** A program kept the worker's environment, and so its agent, if that had all of the client's pins, even with others besides.

**Fix.** It keeps that environment only if each pin in it is the client's, or one with which the worker started.

**Cost.** More programs have an agent and a budget of their own.

A pin that an earlier program had made was in the worker's agent and not in its environment, so the agent's pins are compared too. That adds one request
to the start of a program that would share the agent. The start of the agent itself is exempt.

**Test.** `test_dask_clients.py`: `test_program_of_a_task_reads_no_version_of_an_earlier_client` and
`test_program_of_a_task_reads_no_version_of_an_earlier_clients_program`.

Any tester, reviewer or developer that this file credits was a model.
