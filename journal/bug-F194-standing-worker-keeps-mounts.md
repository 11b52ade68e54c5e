# A standing worker kept a mount for each run

Found by the runs tester. Eight runs against one dask worker left eight mounts, with 24 MB of processes each.

**Cause.** A mount stays until its readers exit, since a reader may hold a Zarr array that takes absent files for fill values.

**Fix.** A new run of the version replaces an ended run's mount on the version's path, and takes over its table of readers. Between the lazy
unmount and the new mount, the [fallback links](bug-K8-lazy-unmount.md) lead into the old mount, whose server exits a second later.

**Test.** `tests/integration/test_concurrent_runs.py::test_standing_worker_keeps_one_mount_and_never_misses_a_file`, in which a process calls
`stat` throughout, and `test_mount_is_transferred_and_lazily_unmounted_without_root`.

**Remaining.** The mount stays as before in these cases, in each of which a transfer could give a wrong answer:

| Case | After a transfer |
| --- | --- |
| An outside reader has written, or has read a changed entry | An array that it holds in that output would give fill values |
| A file is open | Its reader would miss the new run's changes, under the same path |
| A descendant of the run is alive | It would lose its own run's bytes |
| The mount has a temporary path, is in a namespace, or has over 10,000 top-level names | No run takes the path, or no link covers the gap |

The first is an expected failure in `tests/faults/test_mount_limits.py`. The last mount keeps the version registered until the worker exits.
