# F275: `stat` under a stored path missed the run's own changes

**Found by** the tester of the mount's fixes. A file that the run had deleted was present there, with status 0. A variant of F238.

**Cause.** The kernel answered from the other mount's cache.

**Fix.** A run holds the connection of the version's path ([F188](bug-F188-stored-path-vanishes.md)). When it changes an entry, it drops that inode's
attributes there, or a directory's entry, and sets a flag in shared memory that keeps them uncached. The server then sees the `stat`, and the run exits with 69.

**Test.** `tests/integration/test_stored_paths.py::test_stat_under_a_stored_path_misses_no_own_change` and `test_stat_under_a_stored_path_misses_no_earlier_change`.

**Cost.** A run that continues an output directory on a temporary path waits for its server's start. 820a07a gave the answer instead of 69.

**Remaining.** A cached `stat` under another run's temporary path is not seen. Nor is the run's own change to a
file that it keeps mapped there without a descriptor. Both give status 0, and have an expected failure in `tests/faults/test_mount_limits.py`. Left to try: when a run
changes a file, it tells each server that it has used, which fails the run if it has that file open or mapped. A `stat` would need temporary paths to cache no attributes.
