# F456: a program of a script's main process read a later version (partly fixed)

**Found by** the tester of the clients. Without `pinch run`, a pool's workers opened a dataset first. After a publish, the main process's `pinch cat` read the new version, with status 0.
So it did with an environment that the script had copied before its first open. Also at 820a07a.

**Cause.** A program finds its run only through `PINCH_AGENT`, which was set only in the process that opens and in workers.

**Fix.** A main process that has imported `pinch` also sets the run's variables when it receives a `multiprocessing` message, such as a task's result, after a worker has started the agent.

**Cost.** Until then, each such message costs one `getrlimit`.

**Open.** An environment that was copied before the first open, a main process that has not imported `pinch`, and workers that answer through another channel, as dask's do.

**Test.** `test_program_of_the_main_process_joins_the_run_that_a_worker_has_started` in `tests/libraries/test_indirect_readers.py`. Its cases with an earlier environment are expected failures, as is
`test_program_joins_the_run_whose_dataset_only_a_worker_has_opened`, with a dask worker and with a script that has not imported `pinch`.

## Attempts

A command without the variables joined the run of its nearest ancestor that has had an agent. With a copied environment, `pinch cat` then read the script's version.
But `env -u PINCH_AGENT -u PINCH_VERSION pinch ls NAME@2` from the same script exited with 2, and advised that very prefix. The two commands have equal environments and ancestors,
so joining the run withdraws the documented way to leave it. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
