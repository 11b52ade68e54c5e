# F272: `pinch run -- env -i COMMAND` wrote into another run's output

**Found by** the tester of the mount's fixes. Both runs exited with 0. A variant of [F252](bug-F252-empty-environment-in-another-mount.md).

**Cause.** After that `exec`, and for an orphan, the run's only ancestor is the launcher, whose own environment names no run.

**Fix.** The launcher keeps those variables in a memory file, which a server reads in place of its environment.

**Test.** `tests/integration/test_stored_paths.py::test_analysis_that_clears_its_environment_cannot_write_to_another_run`.

**Cost.** One descriptor in the launcher.

Any tester, reviewer or developer that this file credits was a model.
