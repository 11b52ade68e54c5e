# F252: a run's process with an empty environment wrote into another run's output

**Found by** the tester of the clients. Under `env -i`, it followed a stored path, and both runs exited with 0. A regression of F48's fix.

**Cause.** Only the process's own environment named its run.

**Fix.** The nearest ancestor whose environment names a run decides.

**Test.** `integration/test_concurrent_runs.py::test_process_with_an_empty_environment_belongs_to_its_run`.

An orphan, and an analysis that clears its own environment, are [F272](bug-F272-cleared-environment-writes-other-run.md).

Any tester, reviewer or developer that this file credits was a model.
