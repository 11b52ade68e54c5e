# F95: 40 random reads of 1 MiB fetched 1.75 times their bytes

**Found by** `test_unpredictable_reads_fetch_little_more_than_they_need`, under load. The product was wrong, and the test is unchanged.

**Cause.** One or two chance revisits of a chunk made density estimate a high probability of revisits, and retain whole chunks. Whether that seemed to pay
depended on the round trip, which load inflates. Simulated: 1.7 times the blocks at 1 ms, and 3.2 times at 20 ms, for 7% less stall time.

**Fix.** Retention needs 64 reads first. The same simulation gives 1.05 times. **Cost:** a dense random reader has up to 64 misses before retention starts.

**Test.** `unit/test_prefetch_waste.py::test_few_large_random_reads_fetch_little_more_than_they_need`: 11 of 12 cases failed before.

Any tester, reviewer or developer that this file credits was a model.
