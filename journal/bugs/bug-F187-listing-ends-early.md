# A listing ended early

Found by the runs tester. An `os.scandir` loop that created a file and globbed its directory summed 2,728 of 3,069 files,
with status 0. It was a regression from the fix of F63.

**Cause.** A second listing refilled the kernel's cache of the directory, with other offsets. The kernel searched the cache
for the first listing's offset, and reported the end of the directory if the cache ended on a page boundary. A deleted entry
at that offset had the same effect.

**Fix.** Every mount answers OPENDIR, and only one handle of a directory at a time may use the cache. So nothing refills it
during that handle's listing.

**Test.** `tests/integration/test_output_integrity.py::test_listing_is_complete_after_another_refills_the_kernel_cache`.

**Cost.** Two more requests for each listing in a run, and no cache for concurrent listings of one directory. A process that
lists a run's mount now counts as its reader, as under `pinch mount`.

Any tester, reviewer or developer that this file credits was a model.
