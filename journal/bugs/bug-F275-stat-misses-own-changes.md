# F275: `stat` under a stored path missed the run's own changes

**Found by** the tester of the mount's fixes. A file that the run had deleted was present there, with status 0. A variant of F238.

**Cause.** The kernel answered from the other mount's cache.

**Fix.** A run holds the connection of the version's path ([F188](bug-F188-stored-path-vanishes.md)). When it changes an entry, it drops that inode's
attributes there, or a directory's entry, and sets a flag in shared memory that keeps them uncached. The server then sees the `stat`, and the run exits with 69.

**Test.** `tests/integration/test_stored_paths.py::test_stat_under_a_stored_path_misses_no_own_change` and `test_stat_under_a_stored_path_misses_no_earlier_change`.

**Cost.** A run that continues an output directory on a temporary path waits for its server's start. 820a07a gave the answer instead of 69.

## Temporary paths and mappings

A cached `stat` under another run's temporary path was not seen, nor the run's own change to a file that it had mapped under a stored path without a descriptor.
Nor was a write to its own mapping that the kernel had not written back, in a read under a stored path.

**Fix.** A temporary path caches no top-level entry, so its server sees each concurrent run arrive, and caches no attributes from then on. A server holds a lock for each
file that another run has open, which that run's server tests before its first change to the file. A close under a stored path first writes back the run's own dirty pages.

**Test.** In `tests/integration/test_stored_paths.py`: `test_stat_under_a_stored_path_misses_no_own_change`, the test after it,
`test_own_change_fails_a_run_that_maps_the_file_under_a_stored_path` and `test_read_under_a_stored_path_misses_no_own_write_to_a_mapping`.

**Cost.** Each absolute path under a temporary path takes one more request. With 40 runnable threads on 32 cores, a repeated `stat` took 23 to 66 microseconds instead
of 3 to 4, and reading a file of 4 kB took 160 to 380 instead of 150 to 170. The version's path is unaffected. The first use by another run sends one notification for each entry of the version.

## Proof

One case remains: the run maps a file under a stored path, closes that descriptor, writes to a mapping of its own copy, and reads the first mapping before any writeback.
Neither access sends a request. The servers therefore see the same requests as from a run that reads the first mapping, unmaps it and only then writes, as in
copying a template into a file that it has opened with `r+`. That run is right, so refusing both would trade this case for a commoner one.
`tests/faults/test_mount_limits.py::test_mapping_under_a_stored_path_shows_an_own_write_to_a_mapping` is the expected failure.

Any tester, reviewer or developer that this file credits was a model.
