# A standing worker keeps a mount for each run (open)

Found by the runs tester. Eight runs against one dask worker left eight mounts, with 24 MB of processes each.

**Cause.** A mount stays until its readers exit, since a reader may hold a Zarr array that takes absent files for fill values.

**Not fixed, and not attempted.** Removing an idle mount would trade the memory for wrong answers. A fix has to let a new run
replace an unchanged mount on the version's path without a gap, and take over its readers.

**Test.** `tests/faults/test_mount_limits.py::test_standing_worker_keeps_at_most_one_mount`, an expected failure.
