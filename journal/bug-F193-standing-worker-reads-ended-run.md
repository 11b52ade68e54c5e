# A standing worker gave a later run an earlier run's changes

Found by the runs tester. A dask worker kept the first run's mount on the version's path, and followed a stored path there
for the second run: 3,500 instead of 7,000, with status 0.

**Cause.** A process outside any run cannot be attributed to one.

**Fix.** When such a process opens something in the mount of an ended run that differs from the version, the server replaces
a token in the file of path locks. Each dependent of the path compares the token at its end, and exits with 69.

**Test.** `tests/integration/test_default_paths.py::test_standing_worker_passes_on_no_changes_of_an_ended_run`.

**Cost.** An unrelated outside reader of that mount fails those runs too. **Remaining.** While the first run lasts, the
worker may be its own, so nothing fails (`tests/faults/test_mount_limits.py`). Reads through a file that the worker has kept
open are not noticed.
