# Saving a loaded result again failed without the cluster

**Found by.** The tester of the handles' fixes.

**Symptom.** A script loaded a pickled xarray result whose data was in memory, read nothing, and pickled it again. With the cluster down, it
exited with 69.

**Cause.** Since the fix of F212, pickling again opens the version, and a failed open was recorded as a failure of the run.

**Fix.** That open fails no run. The new pickle says that its run has not opened the version, so a worker of another run refuses to read it.

**Cost.** Each process still waits once for each version, up to the admission timeout of 20 s. A later script that has a network connection
is refused too if it reads through that pickle.

**Test.** `test_forwarded_pickles.py::test_forwarding_without_the_cluster_fails_no_run_and_allows_no_read_by_another_run`.

Any tester, reviewer or developer that this file credits was a model.
