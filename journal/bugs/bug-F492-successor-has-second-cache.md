# F492: the successor of a killed mount server has a cache of its own

**Found by** the project's checker at bc439e5, seed 62: a run with a budget of 4 MiB had 6,164,480 bytes allocated, beside a concurrent run that had lost a child process.
That record has only totals. A kill of the server of the version's path gives the same total, also at be68c76.

**Cause.** The concurrent run starts the successor (`mount/standby.py`). To serve the killed server's analysis, it starts an agent with the whole budget of the run that has started it (`mount/recovery.py`).
Neither cache exceeded the budget.

**Open, not attempted.** The successor could read through the agent of the run that makes the request. The checker is unchanged, so it reports this when it draws that fault.

**Test.** The expected failure is `tests/faults/test_successor_budget.py`.

Any tester, reviewer or developer that this file credits was a model.
