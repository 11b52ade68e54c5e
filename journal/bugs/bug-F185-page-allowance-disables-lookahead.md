# F185: lookahead hardly prefetches in a version whose manifest exceeds the page cache (open)

**Found by** the worker tester, as a regression of [F88](bug-F88-manifest-page-storm.md), which has the figures: a first run over 1,500 of 60,000 paths on the small worker misses nearly every read.

**Cause.** Lookahead waits up to 2 s for a manifest page, and `_prefetch_page` declines to fetch an evicted page once the allowance is spent. Guessed readahead draws on the same allowance.

## Attempts

**No allowance.** The pages that the prediction process asked for needed no allowance. That helped at 60,000 files, but caused a storm at 100,000 ([F298](bug-F298-lookahead-pages-storm.md)), and was undone.

| 1,500 of 60,000 paths, over loopback | Misses | Stall, s | Transferred, MiB |
| --- | --- | --- | --- |
| 820a07a, one run | 61 | 3.7 | 356 |
| Before, three runs | 853 to 1,500 | 5.5 to 7.8 | 69 to 70 |
| The attempt, three runs | 433 to 492 | 3.7 to 3.9 | 88 to 89 |

**An allowance of its own.** Lookahead got a second allowance, which grew with each new page and each page that a reader needed. Both unit tests passed, but real runs
with `SLURM_MEM_PER_NODE=256` fetched up to half as much again, nearly the whole version at 100,000 files, and two of three still missed most reads. It was undone.

| Misses; transferred, MiB | 1,500 of 60,000 paths, two runs | 3,000 of 100,000 |
| --- | --- | --- |
| `--no-prefetch` | 1,500; 28 and 1,500; 27 | 3,000; 71 |
| Unchanged | 1,499; 71 and 1,500; 67 | 3,000; 165 |
| The attempt | 463; 70 and 1,371; 100 | 2,608; 232 |

Lookahead, the plan and the reader each need a path's page at another time, and the cache holds a fraction of the pages, so avoided misses cost refetches. A storm is a fault, and a miss only costs time.

**Test.** `unit/test_session_pages.py::test_lookahead_gets_an_evicted_page_that_a_guess_does_not` is an expected failure.

Any tester, reviewer or developer that this file credits was a model.
