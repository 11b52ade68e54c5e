# A second agent resolved the version again

**Found by.** The handles tester.

**Symptom.** A script read `[1, 1, 2, 2]` with status 0 after joblib had killed its workers' descendants, or after the agent was killed
between two pools.

**Cause.** The agent was a child of the worker that started it. Nothing told "no agent yet" from "the agent has died" unless the main
process had imported `pinch`.

**Fix.** The agent forks away from its starter. Each process that joins it marks the main process's soft `RLIMIT_LOCKS`, which Linux
ignores, with a value derived from the run's address. With the mark and no agent, an open fails as for any dead agent. A file would
need a writable directory and would outlive a killed job. Where `prlimit` is denied there is no mark, and only the exit handler detects
a second agent. The checker and some tests found the agent among the script's children, and now find it by its standard error.

**Test.** `test_process_tree.py::test_agent_survives_the_kill_of_the_workers_and_their_descendants`,
`test_unreported_failures.py::test_no_second_agent_starts_after_the_first_has_died`.

Any tester, reviewer or developer that this file credits was a model.
