# With setproctitle, a task's pool on the run's own dask worker was refused

**Found by.** The second tester of the handles' fixes.

**Symptom.** A script opened version 1 and started `dask worker`. A joblib pool of a task raised `UsageError` for the bare name.

**Cause.** The fix of F296 read the worker's initial run from `/proc/PID/environ`, which setproctitle overwrites.

**Fix.** Before a worker changes the run's variables, it exports their initial values as `PINCH_DASK_INITIAL_RUN`, with its main process's ID.
A pool without that variable has inherited the initial values.

**Cost.** One more variable in the environment.

**Test.** `test_dask_clients.py::test_process_pool_finds_the_run_of_a_worker_with_an_overwritten_initial_environment`.

Any tester, reviewer or developer that this file credits was a model.
