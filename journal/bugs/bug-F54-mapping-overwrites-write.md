# Writeback of a shared mapping overwrote completed writes

Found by the mount tester. About 30 of 60,000 `pwrite` records were lost.

**Cause.** Writable opens of the version's files used direct I/O. A page fault during a direct write read the old page, and
its writeback restored the old bytes.

**Fix.** Writable opens use the page cache, as new files did already.

**Test.** `tests/integration/test_output_integrity.py::test_shared_mapping_keeps_concurrent_writes`.

**Cost.** Reads through a writable descriptor now take whole pages and the readahead of a mapping, so they can fetch a little more.
On cached blocks, in medians of 3 on a busy machine, a scan took 0.44 ms per MiB before and 2.3 ms after, and a scattered read of 64 KiB
0.07 and 0.34 ms. Read-only descriptors are unchanged. `test_writes_fetch_nothing` now reads its bytes back through one.

Any tester, reviewer or developer that this file credits was a model.
