# F385: a killed late writer kept its markers, but not its mapped rows

**Found by** the tester of the mount's fixes. After SIGTERM and then SIGKILL to a job, the rerun summed 55296 for 61440, with status 0.

**Cause.** Late writes counted as valid after a kill, like those of `pinch mount`, but the kill drops dirty pages.

**Fix.** They are unfinished until the server unlocks the directory, so the next mount moves them aside.

**Test.** `tests/integration/test_late_writes.py::test_late_writes_of_a_killed_server_are_moved_aside`.

Any tester, reviewer or developer that this file credits was a model.
