# A killed script's run lasted as long as its pool's orphans

**Found by.** The tester of the clients.

**Symptom.** A script with a forked `ProcessPoolExecutor` was killed. Its idle workers remained, and the shared agent refused the next run.

**Cause.** The agent ends when its owner's connection closes, and each fork has a copy.

**Fix.** A fork that `multiprocessing` has started closes its copy. Ending the run with the main process was rejected: a script that
becomes a daemon through `os.fork` and `os._exit` reads on through that agent. So a plain fork still keeps a killed script's run.

**Test.** `test_process_tree.py::test_run_of_a_killed_script_ends_although_its_forked_workers_remain`.

The expected failure is `test_run_of_a_killed_script_ends_although_a_plain_fork_remains`.

## Attempts

The agent ended with the main process, unless Pinch's wrapper of `os._exit` had first sent it a message. The expected failure then passed under `pytest --runxfail`, and a daemon from
`os.fork() and os._exit(0)` read on. Two other daemons, which read after their parent's exit without the change, got `AgentLostError`: one from `ctypes.CDLL(None).daemon(1, 1)`, and one with
`from os import _exit` before `import pinch`. Neither exit passes the wrapper, so the agent takes it for a kill. That trades a lingering agent for failed reads in programs that work.

Any tester, reviewer or developer that this file credits was a model.
