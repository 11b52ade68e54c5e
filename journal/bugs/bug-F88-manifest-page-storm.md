# F88: manifest pages that were read ahead evicted each other

**Found by** the stress tester: 2,000 random files of 60,000 on the small worker transferred 240 MiB, against 42 without prefetch.

**Cause.** Each page that a plan decoded read two more ahead, and plans ran further ahead than the 1.6 MiB of pages reached. Nothing noticed that the same pages came again and again.

**Fix.** A guess may fetch a page for the first time as before. It may fetch one again only from an allowance, which grows by the size of each page that a reader or a transfer needed.
A listing in order earns what it spends. The script now transfers 80 MiB in the first run and 71 in the rerun.

**Cost.** In a version whose manifest exceeds the page cache, a plan may wait for a page until a reader needs it. On the small worker, lookahead over a list of 1,500 of
60,000 paths now misses 1,431 to 1,500 times instead of 187 to 243, and stalls about twice as long. It transfers 77 MiB instead of 230 (the worker tester, five and four runs).

**Test.** `unit/test_session_pages.py::test_guessed_pages_that_evict_each_other_cause_no_storm`, and the script `manifest_readahead_fetch_storm`.

Any tester, reviewer or developer that this file credits was a model.
