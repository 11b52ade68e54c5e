# F569: a hung scratch device hung a small worker

**Found by** a model tester.

**Symptom.** In 256 MiB, every process waited in reclaim, behind 174 MiB of dirty pages.

**Cause.** Writes to the buffered disk tier ended in the page cache, so nothing saw the device.

**Fix.** After each 32nd of the memory limit, a job waits for the previous writeback and starts the next. Once five such parts are unsubmitted, writes queue behind those jobs, where the timeout applies. The tester's script then leaves 49 MiB unwritten in 256. Dirty pages still count as headroom: the others are the analysis's own, as without Pinch.

**Cost.** Everything that is spilled now reaches the device. The idiom `pool_per_epoch_hdf5` fetched 0.43 to 0.52 GB in three runs, against 0.28 in two runs of 2fda4512 and in one without the writeback, and stalled 4.8 to 14.5 s against 1.8 to 3.0, at a load above 100. The likely reason is that the kernel now evicts the clean pages, which ends the buffering. With the writeback in the spills' own queue, `few_spikes_per_unit` also fetched 0.20 to 0.23 GB for 0.13; with its own queue, 0.13. Under cgroup v1, reclaim can still wait for a page that is being written.

**Test.** `unit/test_disk_copier.py::test_hung_writeback_stops_further_writes_to_the_page_cache`.
