# F185: lookahead hardly prefetches in a version whose manifest exceeds the page cache (open)

**Found by** the worker tester, as a regression of [F88](bug-F88-manifest-page-storm.md), which has the figures: a first run over 1,500 of 60,000 paths on the small worker misses nearly every read.

**Cause.** Lookahead waits up to 2 s for a manifest page, and `_prefetch_page` declines to fetch an evicted page once the allowance is spent. Guessed readahead draws on the same allowance.

**Failed attempt.** The pages that the prediction process asked for needed no allowance. That helped at 60,000 files, but caused a storm at 100,000 ([F298](bug-F298-lookahead-pages-storm.md)), and was undone.

| 1,500 of 60,000 paths, over loopback | Misses | Stall, s | Transferred, MiB |
| --- | --- | --- | --- |
| 820a07a, one run | 61 | 3.7 | 356 |
| Before, three runs | 853 to 1,500 | 5.5 to 7.8 | 69 to 70 |
| The attempt, three runs | 433 to 492 | 3.7 to 3.9 | 88 to 89 |

**Test.** `unit/test_session_pages.py::test_lookahead_gets_an_evicted_page_that_a_guess_does_not` is an expected failure.
