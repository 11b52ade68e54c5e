# F569: a hung scratch device hung a small worker

**Found by** a model tester.

**Symptom.** In 256 MiB, every process waited in reclaim, behind 174 MiB of dirty pages.

**Cause.** Writes to the buffered disk tier ended in the page cache, so nothing saw the device.

**Fix.** After each 8 MiB, a job in the write queue waits for the previous writeback and starts the next. On a slow or hung device these jobs occupy the queue's two threads, so about 32 MiB can be unwritten, and the queue's timeout applies. Dirty pages still count as headroom: the others are the analysis's own, as without Pinch.

**Cost.** Everything that is spilled now reaches the device. Under cgroup v1, reclaim can still wait for a page that is being written.

**Test.** `unit/test_disk_copier.py::test_hung_writeback_stops_further_writes_to_the_page_cache`.
