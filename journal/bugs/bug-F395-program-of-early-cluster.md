# On a script's own dask cluster, a task's program read the latest version

**Found by.** The tester of the handles' fixes. A variant of F268.

**Symptom.** A script called `Client()` and then `pinch.open`. After a publish, a task's `pinch cat` or Python program read the new version, with status 0.

**Cause.** The worker had started before the agent and had read nothing, so its environment had no `PINCH_AGENT` to pass on.

**Fix.** Before a task of its own run that has pins, the worker sets `PINCH_AGENT`, `PINCH_MAIN_PID` and `PINCH_PINS`, as its first read would. That also
covers threads and native code.

**Cost.** None measured.

**Test.** `test_dask_clients.py::test_program_of_a_cluster_that_precedes_the_first_open_joins_the_run`.

Any tester, reviewer or developer that this file credits was a model.
