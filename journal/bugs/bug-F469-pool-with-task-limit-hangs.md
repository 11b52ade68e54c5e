# F469: a fork pool with `maxtasksperchild` hung

**Found by** the retest of F456, whose fix caused it.

**Cause.** The pool's result thread imported modules while another thread forked a replacement worker, which inherited their locks.

**Fix.** The main process imports them when it creates a `multiprocessing` connection, before the pool has threads, and the result thread imports nothing. A lock that `fork` waits for was rejected:
other modules' fork handlers may hold their own locks by then.

**Test.** `tests/libraries/test_pool_imports.py`.

**Cost and limits.** 60 ms once, in a process that imports `pinch` and creates such a connection outside a run. F456's fix needs `pinch` to be imported before the pool is created.
Otherwise a program of the main process reads the latest version: `test_program_joins_the_run_of_a_pool_that_precedes_the_import` is an expected failure.

## Attempts

With this fix undone, so that the result thread imports the modules itself, that test still read the latest version. The thread already waits for the first result when `pinch` wraps its function.

Any tester, reviewer or developer that this file credits was a model.
