# A task that depended on a refused key used another version's result

**Found by.** The tester of the handles' fixes.

**Symptom.** The scheduler refused a client's `map`, on which the client never waited. Its `sum` of these futures returned the result of
another client's version.

**Cause.** The key remained that of the other client's task, and the check of F142 ignored a graph's dependencies.

**Fix.** The check covers the keys on which a graph depends.

**Cost.** A run cannot compute on a published collection of a run that has another version of one of its datasets.

**Test.** `test_dask_clients.py::test_scheduler_refuses_a_task_that_depends_on_a_refused_key`.

Any tester, reviewer or developer that this file credits was a model.
