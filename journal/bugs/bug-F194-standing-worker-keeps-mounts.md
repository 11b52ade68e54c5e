# A standing worker kept a mount for each run (open)

Found by the runs tester. Eight runs against one dask worker left eight mounts, with 24 MB of processes each.

**Cause.** A mount stays until its readers exit, since a reader may hold a Zarr array that takes absent files for fill values.

## Attempts

A new run of the version replaced an ended run's mount, and took over its readers. A mount cannot be exchanged in one step, so a
tree walk missed files meanwhile ([F307](bug-F307-takeover-hides-files.md)), and the readers then used the new run's limits
([F277](bug-F277-takeover-charges-earlier-reader.md)). Continuing the old connection would close the gap, but a server cannot tell whether such a reader
works for the new run. The memory is the smaller harm.

**Test.** `tests/faults/test_mount_limits.py::test_standing_worker_keeps_at_most_one_mount`, an expected failure.

Any tester, reviewer or developer that this file credits was a model.
