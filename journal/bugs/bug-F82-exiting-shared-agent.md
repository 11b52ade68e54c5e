# A run failed while the shared agent exited

**Found by.** The handles tester.

**Symptom.** A run that started just after SIGTERM got 69, "Connection reset by peer".

**Cause.** The agent freed its cache before it closed its listener, and a launch had no fallback.

**Fix.** The listener closes first, and a run whose launch is never answered starts a private agent. An error of `accept` no longer
ends the shared agent.

**Test.** `test_reader_protocol.py::test_run_has_a_private_agent_if_the_shared_one_exits`.

Any tester, reviewer or developer that this file credits was a model.
