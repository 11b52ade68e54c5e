# A write through a mapping that was undone went unnoticed

**Found.** It was a recorded limit, which the transfer tester reproduced: both reads saw a state that the file never had.

**Cause.** A write to a page that is dirty already changes no time.

**Fix.** If no lease is granted, `fdatasync` precedes the read. Writeback protects the pages, so every later write faults and
changes the ctime.

**Test.** `tests/integration/test_publish.py`: `test_write_through_mapping_that_is_undone_is_refused`. Its tmpfs case is an
expected failure.

**Cost and limits.** [Publishing](../publishing.md#writers-that-use-mmap) has the cost of the call. It stays open on tmpfs,
which has no writeback and never changes a time for a mapping: a reader cannot tell such a writer from an idle mapping, which
must stay publishable.

## Attempts

On tmpfs, the tester's script published a torn file there at its 18th try. Refusing every file that has a writer
closes the gap, but failed `test_file_with_idle_mapping_is_published`, which is any notebook with an `np.memmap` in a `/tmp` on tmpfs.
Soft-dirty bits would need a write to the other process's `clear_refs`, and a kernel option that the test machine lacks. Instead, each read
of such a file is repeated 8 times, and the script then found nothing in 60 s. The test is `test_publish_tmpfs.py`:
`test_active_writer_is_detected_although_both_passes_read_the_same`.

## Proof

On tmpfs, a store to a mapped page causes no fault, and changes no time or counter of the file. A writer that sets and restores bytes in step with the reads therefore leaves the same results of every read and `stat` as
an idle mapping of a file with those bytes, for any number of reads. The kernel offers no snapshot of the file, and refuses a lease or a write seal while it is mapped. Only stopping the writer, which is user code, would tell
them apart. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
