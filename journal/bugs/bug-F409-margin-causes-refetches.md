# Below 512 MiB, a working set of 75% of the budget was fetched again in every pass

**Found by.** The tester of the worker's fixes. A regression from the last fix of K14.

**Symptom.** In 256 MiB, 30 passes over 24 MiB with a budget of 32 MiB fetched 130 MiB.

**Cause.** The tier always left 6 MiB to Pinch's other processes. Refetches only ended prediction processes.

**Fix.** If the refetches occur without a prediction process, the tier takes those 6 MiB back. Blocks that an ended process had displaced no longer
count, so that the margin is not dropped without need.

**The remainder.** The second pass was still fetched again as a whole, 49 to 52 MiB in all, of the 48 that the tester's script allows. Refetches were counted when they were read,
and by then the scan's window had evicted the rest. A prefetch now counts when it starts, and the script fetches 40 MiB. Counting all fetches at their start gave the same there,
but raised shuffled passes over 48 MiB from about 78 to 85 MiB, and was not kept.

**A budget with a disk tier** also lost the 6 MiB, for which the lower bound of `test_open_file_of_ten_budgets_stays_within_the_budget` had been lowered from 32 to 29 MiB.
Its disk tier now gets those slots, and the bound is 32 MiB again.

**Cost.** Without a disk tier, such a run refetches up to 16 MiB once, and then takes the 4 to 6 MiB more than at 585ef15 that K14 describes. With one, it reserves up to 6 MiB more scratch space, within its budget, where the disk allows it ([F471](bug-F471-moved-margin-refuses-run.md)).

**Test.** `integration/test_memory_pressure.py`: `test_working_set_within_the_budget_stays_cached` and `test_scans_of_a_working_set_within_the_budget_fetch_it_less_than_twice`.
`unit/test_memory_pressure.py`: `test_refetches_count_as_avoidable_before_they_are_read` and `test_disk_tier_gets_the_slots_that_the_margin_displaces`.

Any tester, reviewer or developer that this file credits was a model.
