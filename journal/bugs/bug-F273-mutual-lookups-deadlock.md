# F273: two runs that looked up one absent name under each other's paths deadlocked

**Found by** the tester of the mount's fixes. SIGKILL ended neither server. A regression of F238's fix.

**Cause.** Each server called `lstat` in the other mount while the kernel held the lock of the lookup that it had yet to answer.

**Fix.** During a lookup, a server asks the other over a socket, and that one answers from its overlay. The other checks hold no such lock.

**Test.** `tests/integration/test_stored_paths.py::test_runs_look_up_an_absent_name_under_each_other_s_paths`.

**Cost.** One sleeping thread in the server of each default path.

Any tester, reviewer or developer that this file credits was a model.
