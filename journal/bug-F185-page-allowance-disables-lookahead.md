# F185: lookahead hardly prefetches in a version whose manifest exceeds the page cache (open)

**Found by** the worker tester, as a regression of [F88](bug-F88-manifest-page-storm.md), which has the figures: a first run over 1,500 of 60,000 paths on the small worker misses nearly every read.

**Cause** (by reading). Lookahead waits up to 2 s for a manifest page, and `_prefetch_page` declines to fetch an evicted page once the allowance is spent. Guessed readahead draws on the same allowance.

**Open.** It costs only speed, and undoing F88 would bring back a fetch storm. No fix was tried; a separate allowance for lookahead is the first thing to try.

**Test.** None, since tests assert no speed. The script is `worker_page_allowance_disables_lookahead`.
