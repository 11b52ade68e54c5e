# F138: `pinch plan` refused a budget that this machine could not give

**Found by** the tester of the worker. The fix of F92 had caused it.

**Cause.** `pinch plan` resolved `--cache-budget` as a run does, which now checks the scratch space.

**Fix.** It only divides the budget. The same refusal had also lost its advice on `PINCH_CACHE_DIR`, which `pinch doctor` prints.

**Test.** `integration/test_reports.py` plans with 9,000 TiB, and the script `worker_plan_refuses_budget_of_larger_worker`.

Any tester, reviewer or developer that this file credits was a model.
