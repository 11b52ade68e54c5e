# F580: random reads of a file that does not fit fill the cache once (open)

**Found by** a model tester.

**Symptom.** 200 reads of 4 KiB in 190 MiB transfer 111 MiB for 13.

**Cause.** A region is bought from as few as 8 samples, and a part of one is bought if it serves 4% of the reads.

**Fix.** None. Without partial purchases, the simulator still fetched 1,584 to 1,998 blocks for that file, because some 8 samples happen to span a region that fits. It stalled up to 1.1 s longer. Telling the two apart needs more misses before every purchase, which slows the files that do fit.

**Cost.** None.

**Test.** `unit/test_miss_price.py::test_random_reads_of_a_file_that_does_not_fit_fetch_little_more_than_they_need`, an expected failure.
