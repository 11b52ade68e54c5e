# F182: an agent that was blocked on a paused terminal was killed as hung

**Found by** the tester of the worker's limits, as a regression of [F90](bug-F90-process-limits.md). After Ctrl-S, a storage outage of 8 s ended the run with status 69.

**Cause.** The notice "waiting for chunk" blocked the agent's event loop, and the hang detector took that sleep for a hang.

**Fix.** That of [F181](bug-F181-paused-pager-rejects-results.md). The run continues when the terminal does.

**Test.** `unit/test_hang_detector.py::test_blocked_write_to_standard_error_is_no_hang`, and the script `worker_paused_terminal_kills_agent`.

Any tester, reviewer or developer that this file credits was a model.
