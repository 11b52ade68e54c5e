# F257: a job array that succeeded left its version registered

**Found by** the tester of the clients. The batch system killed the first task's remaining mount server. A regression of F188's fix.

**Cause.** A server that stayed only for concurrent runs took over its run's registration.

**Fix.** It does so only for descendants, and for readers other than those runs, which have their own.

**Test.** `integration/test_concurrent_runs.py::test_kill_of_an_ended_run_s_server_leaves_no_registration`.

**Later fixed.** That kill gave status 69 to the tasks that had followed a stored path into the mount, until a successor took over its server ([F188](bug-F188-stored-path-vanishes.md)).

Any tester, reviewer or developer that this file credits was a model.
