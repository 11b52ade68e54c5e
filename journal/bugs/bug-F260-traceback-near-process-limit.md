# F260: near `ulimit -u`, a run ended with a traceback or 69

**Found by** the tester of the clients, as a user other than root, who is exempt from the limit.

**Cause.** The launcher required 8 free tasks under `pids.max`, but not under `RLIMIT_NPROC`. A run then failed at whichever fork or thread came first,
and the fork that probes for a mount namespace had no handler.

**Fix.** The launcher forks once under a soft limit that is lower by 7, and refuses the run with 75 if that fails. Counting the user's tasks in `/proc` would miss those
of other PID namespaces, and would have to repeat the kernel's exemptions. A failed fork of the namespace probe is a refusal too.

**Test.** `integration/test_process_limits.py::test_run_near_the_process_limit_of_a_user_is_refused_or_succeeds`, and the script `process_limit_gives_traceback`.

**Cost.** One fork at each start, unless `ulimit -u` is unlimited. A run that would just have fitted in fewer than 8 tasks is refused. The check reserves
nothing: if other processes take the free tasks during the start, the run can still fail with 69.

Any tester, reviewer or developer that this file credits was a model.
