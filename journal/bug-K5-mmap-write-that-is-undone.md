# A write through a mapping that was undone went unnoticed

**Found.** It was a recorded limit, which the transfer tester reproduced: both reads saw a state that the file never had.

**Cause.** A write to a page that is dirty already changes no time.

**Fix.** If no lease is granted, `fdatasync` precedes the read. Writeback protects the pages, so every later write faults and
changes the ctime.

**Test.** `tests/integration/test_publish.py`: `test_write_through_mapping_that_is_undone_is_refused`. Its tmpfs case is an
expected failure.

**Cost and limits.** [Publishing](publishing.md#writers-that-use-mmap) has the cost of the call. It stays open on tmpfs,
which has no writeback and never changes a time for a mapping: a reader cannot tell such a writer from an idle mapping, which
must stay publishable.
