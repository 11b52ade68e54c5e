# The checker's test exceeded its timeout on shared CPUs

Known since the last round. It took 111 s alone, and twice over 300 s beside four long runs.

**Cause.** One test ran the faults and four independent phases in turn, with about 195 s of CPU time. The other test's work grew with the load:
`--seconds 0` stopped the clients only after all their threads had started, so on busy CPUs a client ran twice, which also broke the test's counts.

**Fix.** `--phases` selects the phases, and three tests each run some of them after the same five faults. With `--seconds 0`, each client has exactly one iteration.
No timeout, seed or assertion was relaxed. On 4 shared CPUs, the three take 60, 66 and 76 s.

**Cost.** The faults run three times. An audit no longer follows the phase `health` in CI, nor a restore the audit; the long runs keep that order.

**Tests.** `tests/faults/test_checker.py`.
