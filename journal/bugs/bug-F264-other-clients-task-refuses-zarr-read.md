# Another client's unrelated task made a Zarr read fail

**Found by.** The tester of the handles' fixes.

**Symptom.** A task's `zarr.open` of a URL raised `UsageError` while the worker ran any task of a client that had not opened the dataset.

**Cause.** Zarr reads in an I/O thread, which the fix of K11 attributed to all running tasks.

**Fix.** A wrapper of `Worker.execute` puts the task in a context variable, and Zarr's thread has its caller's context. The scheduler makes
the worker import `pinch` with each task that has pins, so this holds from the first task on.

**Cost.** Each such task carries one more small pickle.

**Test.** `test_dask_clients.py::test_zarr_read_ignores_the_task_of_another_client`.

Any tester, reviewer or developer that this file credits was a model.
