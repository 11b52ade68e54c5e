# K26: status 69 with no fault, after one replica had been tried

**Found by** a promise check: one run with `--stall-timeout 1.5` on a saturated worker ([earlier-promise-checks.md](../earlier-promise-checks.md)). It was not reproduced on a cluster.

**Causes.** The hedge's delay grows with the measured latency, up to 24 s, so the second replica was never asked. 820a07a already asks every replica
at half of the timeout (`unit/test_fetcher.py`). The timeout also ran while the first replica was sending, which is [F89](bug-F89-read-behind-prefetch.md).

**Fix and test.** Those of F89. A read now fails only if both replicas were asked, and neither sent any data for the whole timeout.

Any tester, reviewer or developer that this file credits was a model.
