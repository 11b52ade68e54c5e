# A script hung after an outage, if its `dask worker` shared its agent

Found by a model tester, with `distributed.SubprocessCluster`.

**Cause.** The script's agent had failed for good, but the worker waited as a service does, and the script waited for the worker.

**Fix.** A program that uses a script's agent ends that script after a failure, whatever kind of program it is.

**Test.** `tests/libraries/test_unreported_failures.py::test_failure_of_a_dask_worker_ends_the_script_whose_agent_it_uses`.
