# A child with its own environment survived the kill of `pinch run`

Found by the runs tester. It found the mount absent, and wrote a sum of 0 for 21.

**Cause.** It was found only through a living ancestor with `PINCH_RUNS`, and the analysis dies with the launcher.

**Fix.** The analysis gets a soft `RLIMIT_LOCKS` of over 2^62 that is derived from the run. Linux ignores that limit, and
passes it on through `exec`, `env -i` and `setsid`. A first version also matched zombies, which kept the mount in use.

**Test.** `tests/integration/test_failure_propagation.py::test_kill_of_the_launcher_ends_all_descendants`, with `env -i`.

**Cost.** `ulimit -x` shows that number. **Remaining.** With a finite hard limit, only the environment marks a process.

The expected failure is `test_kill_of_the_launcher_ends_all_descendants_under_a_finite_lock_limit`. No fix was built. A marker below a small hard limit would match
unrelated processes, which would be killed. Another resource limit is untried.
