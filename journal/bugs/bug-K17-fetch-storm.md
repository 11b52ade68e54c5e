# K17: fetch storms with random readers

**Found by** the scratch-disk fault test under load, and by the stress tester with four random readers (258 MiB against 93).

**Cause.** Each predictor priced its guesses by the measured round trip, which load inflates, and none looked at whether its blocks
were evicted unread. Chance coincidences among several readers kept starting streams. The scratch disk only made the cache small.
The simulator shows it without any load, and also with one reader, which the fix in 820a07a was believed to cover.

**Fix.** `scheduler/waste.py` sits below all predictors. Once the cache has dropped an unread block, every source that wastes more than it
uses draws on one allowance: a quarter of the blocks that reads needed, less what those sources fetched to fill the cache.

| Blocks fetched, over those without prefetch (simulated, 20 ms) | Before | After |
| --- | --- | --- |
| 4 readers of 4 KiB, 768 MiB of data, 128 MiB budget | 7.2 | below 2.25 |
| 1 reader of 4 KiB, 96 MiB, 16 MiB | 8.0 | below 2.25 |
| 1 reader of 30 kB, 96 MiB, 32 MiB | 13.8 | below 2.25 |

The script `k17_fetch_storm_with_several_readers` transferred 144 MiB against 94 (one run, emulated link, loaded machine).

**What failed.** Stopping every source with more dropped than used blocks also stopped the stream ahead of a sparse ascending reader, which
wastes 80% of its blocks and avoids nearly every miss. Such a source is now exempt while its hits outnumber the misses and it fetches no dropped chunk
again. Charging only at eviction left 2.7 times, since each source filled the cache once before its first drop.

**Cost.** The storms had gained 2 to 8% of the simulated stall time. Random readers of a working set slightly above the budget can now miss more.

**Test.** `unit/test_prefetch_waste.py`: 8 of its 10 storm cases failed before. `test_failing_scratch_disk_causes_no_fetch_storm` is unchanged.

Any tester, reviewer or developer that this file credits was a model.
