# `publish` inside a run ignored a dead agent or mount server

Found by the review of root causes. It committed a byte count of 0 for 20000000.

**Cause.** The check asked only the agent, and took a refused connection for a run that has ended. Only the launcher knew of
a dead server or a refused write, and only after the analysis.

**Fix.** The launcher listens on an abstract socket, and answers with the state of its mounts. It is woken by SIGIO, so it
needs no thread, and a request during its last steps waits for the final result. A lost agent is a failure if the launcher
says that the analysis is still running. `PINCH_RUNS` lists the enclosing runs, which are all asked.

**Test.** `tests/integration/test_failure_propagation.py::test_publish_inside_a_failed_run_is_refused`.

**Cost.** A nested `publish` or `run` waits while an enclosing launcher is suspended.

Any tester, reviewer or developer that this file credits was a model.
