# F92: a large budget was cut silently, and reported in full

**Found by** the stress tester: 504 GiB on a 252 GiB disk ran with 1.6 GiB.

**Cause.** `divide_budget` bounded the disk tier by the memory for its tables, and kept the total.

**Fix.** The total is now the budget in force, for the report and the default `--max-fetch` too, and a notice says why it is lower. A budget that the disk could not
give is refused with 75, as documented. Refusing every lowered budget would have broken runs that work.

**Test.** `integration/test_scratch_faults.py::test_budget_beyond_the_tables_is_lowered_openly_or_refused`, and the script `large_budget_silently_truncated`.

Any tester, reviewer or developer that this file credits was a model.
