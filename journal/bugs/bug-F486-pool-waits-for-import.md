# F486: creating a pool waited for another thread's import of Pinch

**Found by** a developer, through an existing test that hung. A regression from [F469](bug-F469-pool-with-task-limit-hangs.md).

**Cause.** A new `multiprocessing` connection imports `attachment.py`, and so waited for a thread that held that module's lock and was waiting for the pool.

**Fix.** The import is left to the thread that holds the lock.

**Test.** `tests/libraries/test_indirect_readers.py::test_worker_that_is_forked_during_an_import_serves_tasks_after_the_first_open`.

Any tester, reviewer or developer that this file credits was a model.
