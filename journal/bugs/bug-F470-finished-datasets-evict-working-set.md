# F470: with several datasets, a working set within the budget was fetched again in every pass

**Found by** the tester of the worker's fixes. Rank 3, and a regression from the fix of [F86](bug-F86-budget-for-each-dataset.md). After reading 2,000 small files in each of 4 datasets once,
30 passes over 24 MiB under `--cache-budget 32MiB` transferred 241 MiB for 47 MiB of distinct bytes. 820a07a transferred 51.

**Cause.** The tier pays for the caches of further datasets, which were released only beyond a quarter of the tier, even if those datasets were never read again.

**Fix.** Once the smaller tier has caused 4 MiB of avoidable fetches, the caches of the further datasets are released, and the tier grows at once. The script now transfers 70 MiB,
and 75 with 150 passes. When the tier grew only at the next memory sample, it transferred 97 to 143.

**Test.** `integration/test_many_datasets.py::test_finished_datasets_do_not_evict_a_working_set`.

**Cost.** About one pass is fetched twice, and a released dataset's predictors start anew. The 0.2 MiB or more that each dataset cannot release still comes out of the budget, as F86 explains.
So 12 MiB do not fit a budget of 16 MiB beside 20 datasets, where earlier releases exceeded the budget instead.

Any tester, reviewer or developer that this file credits was a model.
