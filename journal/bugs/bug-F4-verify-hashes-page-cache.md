# `verify` hashed the page cache

**Found.** By the history tester. With both replicas corrupted below the file system just after a publish, `verify` exited with
0.

**Cause.** The node read the file through its page cache, which held what it had written.

**Fix.** It reads both the cached and the stored bytes. A direct read alone would miss a corrupt cached page, which is what a
reader reports. Without direct I/O, the file's pages are dropped first.

**Test.** `tests/unit/test_audit_logic.py::test_verification_reads_the_page_cache_and_the_disk`.

**Cost.** Each replica is read and hashed twice.

Any tester, reviewer or developer that this file credits was a model.
