# A client that had opened its version got another version's result

**Found by.** The tester of the handles' fixes.

**Symptom.** A script's `LocalCluster` resolved a URL to version 2. A second client opened version 1, submitted the same call, and got the
first result.

**Cause.** The scheduler compared only annotations. The workers of a script resolve a name when the task reads it, after it was annotated.

**Fix.** For the tasks of the script that has started the cluster, and those without an annotation, the scheduler adds that run's current
pins. An unfinished one can still resolve any name, so a client that has a pin which the run lacks cannot share its key.

**Cost.** That refusal also applies to a shared task that reads nothing, until it has finished.

**Test.** `test_dask_clients.py::test_scheduler_compares_a_version_that_the_workers_of_its_script_resolve`.

Any tester, reviewer or developer that this file credits was a model.
