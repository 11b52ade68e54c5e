# A pool whose worker was forked during the first open hung

**Found by.** The second tester of the handles' fixes. A regression from the fix of F403.

**Symptom.** A `Pool` with `maxtasksperchild=1`, whose tasks never used Pinch, stopped for good after the script's first `pinch.open`.

**Cause.** The worker inherited a module lock of the script's importing thread, and `pool_hook.py` later imported that module.

**Fix.** The hook does nothing in a fork that has inherited a module lock. It also sends the agent no request, and a failed import or system call loses no message.

**Cost.** F403 remains in such a worker.

**Test.** `test_indirect_readers.py::test_worker_that_is_forked_during_an_import_serves_tasks_after_the_first_open`.

Any tester, reviewer or developer that this file credits was a model.
