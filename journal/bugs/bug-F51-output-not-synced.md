# A successful run's output was not synced

Found by the review of root causes. After a shutdown of the ext4 image, the directory counted as complete, and `save`
published an empty file.

**Cause.** The snapshot was deleted, durably, with no fsync of any new file or directory.

**Fix.** The server syncs each file that it has written and each stored directory before it reports its close, on 16 threads
so that the file system commits them together. The directories above a new output directory are synced at the first write. An
`fsync` also syncs the changed directories above its file. `syncfs` was rejected: it waits for other jobs' data, and reports
errors only from Linux 5.8.

**Test.** `tests/integration/test_output_integrity.py::test_output_survives_a_power_failure`.

**Cost.** From the analysis's last statement to the launcher's exit, in medians of 3 on ext4 and a busy machine: 0.06 s before and
0.12 s after for one small file, 0.17 and 0.23 s for one of 200 MB, and 0.11 and 0.74 s for 2,000 files of 4 KiB.

Any tester, reviewer or developer that this file credits was a model.
