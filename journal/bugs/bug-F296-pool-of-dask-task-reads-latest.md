# A process pool inside a dask task read the latest version

**Found by.** The tester of the handles' fixes.

**Symptom.** A task of a run of version 1 read a URL in `joblib.Parallel` on a standing worker, and got version 2.

**Cause.** A spawned process has no task, and only a process that had imported `distributed` checked for one.

**Fix.** It refuses a name or a tag, unless the worker has started with that pin. Passing the client's pins to the pool was rejected: joblib
reuses its processes for the tasks of later clients.

**Cost.** The pool is also refused if its task has read the dataset first, which used to work. It needs `NAME@NUMBER` or a handle.

**Test.** `test_dask_clients.py::test_process_pool_of_a_task_refuses_a_name_as_text`.

Any tester, reviewer or developer that this file credits was a model.
