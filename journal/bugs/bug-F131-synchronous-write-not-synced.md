# An `O_SYNC` write was not synced

Found by the tester of clients and connectors. After a power cut, the next mount showed the old bytes.

**Cause.** For direct I/O, the kernel sends no FSYNC after a synchronous write.

**Fix.** Writable opens use the page cache ([F54](bug-F54-mapping-overwrites-write.md)), where it does.

**Test.** `tests/integration/test_output_integrity.py::test_synchronous_write_is_recorded_before_it_returns`.

Any tester, reviewer or developer that this file credits was a model.
