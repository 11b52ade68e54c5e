# `os.wait` waited for the agent, and an orphan ended the run

**Found by.** The handles tester.

**Symptom.** A loop of `os.wait` never ended. After a double-forked process had exited, the script's next read failed with 69.

**Cause.** The agent was the script's child. The orphan took itself for the main process, and took the entries of the record that it
had inherited.

**Fix.** The agent forks away, and an orphan whose script is still running creates its own record. Treating the orphan as the script's
worker would have ended a daemon's reads with its parent. A script that is process 1 or a subreaper still adopts the agent.

**Test.** `test_process_tree.py::test_agent_is_no_child_to_wait_for`, `test_exit_of_an_orphaned_fork_does_not_end_the_run`.

Any tester, reviewer or developer that this file credits was a model.
