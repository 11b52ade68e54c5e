# F86: each dataset of a run got the budget's share for pages and traces again

**Found by** the stress tester: 40 datasets under a 64 MiB budget grew the agent by 85 MiB.

**Cause.** Every session had its own page cache, decoded pages and trace library, each sized for the whole run.

**Fix.** The sessions share one `PageCache`, with its decoded pages, and a new session preloads only into free space. The trace libraries share one capacity,
and the dataset that was read longest ago gives way first. The script now measures 10 MiB of growth for the 40 datasets.

**Not covered.** Each dataset still has its root page, 256 file entries and the trace segment that is being recorded, and each reader has 16 decoded pages of it.

**Test.** `unit/test_session_pages.py::test_datasets_share_the_budget_for_pages_and_traces`, and the script `datasets_multiply_cache_budget`.

## Open: memory for each dataset

A fix of what is not covered was **not attempted**. The open segments could count towards the trace libraries' capacity and be closed early, and the sessions could share one
cache of file entries.

The expected failure is `unit/test_session_pages.py::test_open_trace_segments_of_all_datasets_fit_the_budget`: with 40 datasets and a budget of 16 MiB, the open segments alone
exceed the budget's whole share for metadata.
