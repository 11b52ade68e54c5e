# F489: fork pools that several threads created hung

**Found by** the tester of the last fixes, on Python 3.11 and 3.14. It was a regression from F469 and F486 together.

**Cause.** The first connection of a main process imports `attachment`. A second thread did not wait for that import and forked during it, so its workers inherited the modules' locks.

**Fix.** A lock, which is replaced after a fork, makes a second thread's connection wait for that import.

**Test.** `tests/libraries/test_pool_threads.py`. The tester's script exits with 0.

**Limit.** By the code, a thread that forks a plain `Process` during that import is exposed, as during any other thread's import. One try did not show it.

Any tester, reviewer or developer that this file credits was a model.
