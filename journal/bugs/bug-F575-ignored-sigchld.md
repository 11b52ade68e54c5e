# F575: an ignored SIGCHLD crashed the agent

**Found by** a model tester.

**Symptom.** Memory pressure gave ProcessLookupError and status 69.

**Cause.** The kernel reaped the prediction process, whose ID the agent still used.

**Fix.** The agent resets SIGCHLD.

**Cost.** None.

**Test.** `integration/test_process_limits.py::test_agent_does_not_inherit_an_ignored_sigchld`.
