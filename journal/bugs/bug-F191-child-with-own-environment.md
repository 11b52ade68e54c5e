# A child with its own environment survived the kill of `pinch run`

Found by the runs tester. It found the mount absent, and wrote a sum of 0 for 21.

**Cause.** It was found only through a living ancestor with `PINCH_RUNS`, and the analysis dies with the launcher.

**Fix.** The analysis gets a soft `RLIMIT_LOCKS` of over 2^62 that is derived from the run. Linux ignores that limit, and
passes it on through `exec`, `env -i` and `setsid`. A first version also matched zombies, which kept the mount in use.

**Test.** `tests/integration/test_failure_propagation.py::test_kill_of_the_launcher_ends_all_descendants`, with `env -i`.

**Cost.** `ulimit -x` shows that number.

## A finite hard `ulimit -x`

**Cause.** The marker exceeds that limit, so only the environment marked a process. A marker below a small hard limit would match unrelated processes, which would be killed.

**Fix.** The marker goes into the first of `RLIMIT_RTTIME` and `RLIMIT_RSS` that is unlimited or has an outer run's marker. Linux ignores the second, and 2^62 microseconds are 146,000 years.
A finite soft value of either is kept.

**Tests.** `test_kill_of_the_launcher_ends_all_descendants_under_a_finite_lock_limit`, whose first three cases fail without the fix, and `test_run_marker_keeps_a_finite_soft_limit`.

**Cost.** Two more `prlimit` calls for each process that is checked and has no marker.

**Remaining.** If all three limits are finite, only the environment marks a process. That test's fourth case is the expected failure. Further limits would only lengthen that condition.

## Attempts

The launcher refused to start if all three hard limits were finite. Under `prlimit --locks=1000 --rttime=200000 --rss=1000000000`, a run of an empty script then exited with 75
instead of 0. A user cannot raise a hard limit, so every run on such a machine would be refused.

Any tester, reviewer or developer that this file credits was a model.
