# F85: lookahead read a process that had opted out

**Found by** the stress tester. A process that started with `PINCH_LOOKAHEAD=off` and then set its title had its memory searched.

**Cause.** The opt-out was looked up in `/proc/PID/environ`, and its absence counted as consent. A title overwrites that area.

**Fix.** `read_initial_environment` returns the environment only if it is provably intact: every entry has a `=`, and `cmdline`
ends where the kernel put the arguments' end. An empty, unreadable or overwritten environment, and any value but `on`, mean no.
The same mistake had a second form: a process could `exec` with the opt-out between the check and the open. The check now runs again after the open.

A marker that the launcher sets was rejected: scripts and the readers of `pinch mount` have no launcher, and a title erases a marker too.

**Cost.** Processes that set a title, or have an empty environment, get no lookahead. With the real `setproctitle` package, `SPT_NOENV=1` keeps it.

**Tests.** `unit/test_memory_access.py`: four ways to overwrite the area, and the `exec` race. All five failed before.

Any tester, reviewer or developer that this file credits was a model.
