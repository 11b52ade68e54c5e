# Below 512 MiB, a working set of 75% of the budget was fetched again in every pass

**Found by.** The tester of the worker's fixes. A regression from the last fix of K14.

**Symptom.** In 256 MiB, 30 passes over 24 MiB with a budget of 32 MiB fetched 130 MiB.

**Cause.** The tier always left 6 MiB to Pinch's other processes. Refetches only ended prediction processes.

**Fix.** If the refetches occur without a prediction process, the tier takes those 6 MiB back. Blocks that an ended process had displaced no longer
count, so that the margin is not dropped without need.

**Cost.** The tier grows only during the second pass, which is still fetched again: 49 to 52 MiB for any of 2 to 30 passes. The tester's script allows 48, and so still
exits with 1. Such a run then takes the 4 to 6 MiB more than at 585ef15 that K14 describes.

**Test.** `integration/test_memory_pressure.py::test_working_set_within_the_budget_stays_cached`, with budgets of 16 and 32 MiB.
