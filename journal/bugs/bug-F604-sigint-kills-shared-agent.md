# F604: SIGINT to a job killed its shared agent

**Found by** a model tester.

**Symptom.** The analysis lost its reads and its checkpoint.

**Cause.** The agent reset SIGINT to its default.

**Fix.** SIGINT acts like SIGTERM, unless it is inherited as ignored.

**Cost.** Ctrl-C waits for the agent's runs. `pinch agent stop --force` does not.

**Test.** `integration/test_shared_agent.py::test_sigint_leaves_the_agent_to_its_runs`.
