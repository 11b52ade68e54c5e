# A program that a pool's worker started read the latest version

**Found by.** The tester of the handles' fixes. F395 without dask. It is partly fixed.

**Symptom.** A script created a `Pool` and then called `pinch.open`. After a publish, a task's `pinch cat` read the new version, with status 0.

**Cause.** The worker had started before the agent and had read nothing, so its environment had no `PINCH_AGENT` to pass on.

**Fix.** `worker/pool_hook.py`: after each message on a `multiprocessing` connection, a worker without `PINCH_AGENT` checks whether its script has an agent by now, and
then sets the run's variables.

**Cost.** Until the agent exists, each message costs such a worker one `prlimit` for each ancestor. Then it imports the client.

**Open.** The worker has not imported `pinch`, was forked during an import, or has received no message since the first open.

## Attempts

A start-up hook made a program without `PINCH_AGENT` join the script whose worker is its parent. The expected failure passed. But the same worker's
`env -u PINCH_AGENT -u PINCH_VERSION pinch cat NAME@2/...`, the documented way to leave a run, was refused. Both programs have the same environment and ancestors.
No fix is left to try.

**Test.** `test_indirect_readers.py::test_program_of_a_pool_that_precedes_the_first_open_joins_the_run`. Expected failure:
`test_program_of_a_worker_that_precedes_the_import_joins_the_run`.

Any tester, reviewer or developer that this file credits was a model.
