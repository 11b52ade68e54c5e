# F86: each dataset of a run got the budget's share for pages and traces again

**Found by** the stress tester: 40 datasets under a 64 MiB budget grew the agent by 85 MiB.

**Cause.** Every session had its own page cache, decoded pages and trace library, each sized for the whole run.

**Fix.** The sessions share one `PageCache`, with its decoded pages, and a new session preloads only into free space. The trace libraries share one capacity,
and the dataset that was read longest ago gives way first. The script now measures 10 MiB of growth for the 40 datasets.

**Test.** `unit/test_session_pages.py::test_datasets_share_the_budget_for_pages_and_traces`, and the script `datasets_multiply_cache_budget`.

## What the agent remembers of each dataset

**Reproduced** with 40 datasets of 3,000 small files, each read once through handles under a 64 MiB budget: the agent grew from 24 to 162 MiB. The predictors' history was the largest part,
before the open trace segment, the sets that `--max-fetch` counts with, file entries and the root page. In a rerun, ended plans also kept their entries and trace segments.

**Fix.** With several datasets, the agent estimates each session's memory every 50 ms. The largest session counts as the agent's own, as in a run of one dataset. Once the caches of the others exceed a quarter
of the memory tier, the largest are released: history, file entries, the decoded root page, and the open segment, which is stored early. The tier shrinks by all that remains. The arbiter refers to plans weakly.
The agent now ends that run at 72 MiB. About 19 MiB of that are the sets, for which the tier pays.

**Tests.** `integration/test_many_datasets.py`, where the agent grows by 15 MiB instead of 46, and `unit/test_session_pages.py::test_state_of_all_datasets_fits_the_budget`.

**Cost.** A released dataset's predictors start anew, and the smaller tier prefetches less. Reading 40 datasets in turn transferred 40.5 MiB instead of 18.3 under a 16 MiB budget, and the same under 64 MiB.
A rerun over 8 datasets under 4 MiB had about 650 misses instead of 380. A run of one dataset is unchanged.

**Cost with many barely read datasets.** The tier also pays 192 KiB for each session, which [F470](bug-F470-finished-datasets-evict-working-set.md) cannot release. A working set that no longer fits beside them is fetched again.
Each run below reads one file of 3,000 bytes in each dataset, and then makes 30 passes over one file, with `pinch run --no-mount --max-fetch 100%` and no cgroup limit of its own. The figures are MiB transferred.

| Datasets | Working set | `--cache-budget` | be68c76 | Before F470 (the tester's run) | After F470 (two runs) |
| --- | --- | --- | --- | --- | --- |
| 20 | 12 MiB | 16 MiB | 12 | 166 | 12, 86 |
| 40 | 24 MiB | 32 MiB | 24 | 383 | 222, 574 |
| 60 | 48 MiB | 64 MiB | 48 | 380 | 249, 524 |
| 60 | 48 MiB | 128 MiB | 48 | | 48, 48 |

The tester saw 7 to 14 times the traffic of be68c76. After F470 it is 1 to 24 times, and varies widely between runs, so F470 does not lower this cost. The fix was kept:
be68c76 avoided those fetches by holding the sessions outside the budget, which can get a job killed, whereas refetches only cost time and traffic, and a larger budget ends them.

## Attempts

**Open: the reader's pages.** A reading process keeps 16 decoded pages of each dataset, which was 1 MiB each in the run above. One cache of 64 pages for the whole process was built. With 40 datasets
read in turn, each lookup then evicted the pages of the next: 1,200 reads of `pinch run --no-mount --cache-budget 64MiB` did not end within 25 s instead of taking 8, and had transferred 17.8 MiB instead of 13.6.
Any fixed bound fails in that way for more datasets than it holds, so it was not kept. The expected failure is `test_decoded_pages_of_a_reading_process_do_not_grow_with_its_datasets`.

## Proof

**A tier at its minimum.** A session cannot release its root page, which it needs to find any other, nor the exact sets of `--max-fetch`. With its tasks, that measured about 0.3 MiB. The tier pays until it has only
the slots that reads need. Beyond that, the only remedy is to refuse a further dataset in the middle of a run that earlier releases completed.

That refusal is now in force, since the budget comes first. The test is `integration/test_many_datasets.py::test_datasets_whose_state_exceeds_the_budget_are_refused`.

Any tester, reviewer or developer that this file credits was a model.
