# F321: a background process got `EIO` under a stored path as its run ended

**Found by** the tester of stored paths. The run exited with 0. A regression against 820a07a.

**Cause.** The server took `RunEndedError` from the reading run's agent for a failure that the run had recorded.

**Fix.** It reads through its own agent then, as it does once that agent has exited. The other uses of that agent already did so.

**Test.** `tests/integration/test_stored_path_lifetime.py::test_background_process_reads_a_stored_path_while_its_agent_ends`.

**Cost.** None.

Any tester, reviewer or developer that this file credits was a model.
