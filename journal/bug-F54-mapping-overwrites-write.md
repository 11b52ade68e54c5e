# Writeback of a shared mapping overwrote completed writes

Found by the mount tester. About 30 of 60,000 `pwrite` records were lost.

**Cause.** Writable opens of the version's files used direct I/O. A page fault during a direct write read the old page, and
its writeback restored the old bytes.

**Fix.** Writable opens use the page cache, as new files did already.

**Test.** `tests/integration/test_output_integrity.py::test_shared_mapping_keeps_concurrent_writes`.
