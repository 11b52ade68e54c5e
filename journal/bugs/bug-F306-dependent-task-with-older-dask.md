# With dask 2024.8, a dependent task used another version's result

**Found by.** The tester of the handles' fixes.

**Symptom.** That of F263, with dask and distributed 2024.8.0.

**Cause.** The fix of F263 took the dependencies from the tasks, which are tuples in that release.

**Fix.** The check uses the scheduler's `dependencies` argument where there is one.

**Test.** `test_dask_clients.py::test_scheduler_of_dask_2024_refuses_a_dependency_of_another_version`, which imitates that release's call.

Any tester, reviewer or developer that this file credits was a model.
