# A leftover mount returned the next run's bytes

Found by the mount tester. A background reader got the next run's file, padded with zeros. A run that followed a stored path
got it cut to the old size.

**Cause.** After releasing the output directory, the server reopened files by path and padded short reads. It also stopped
checking for other runs.

**Fix.** Before the release, it opens every stored file. A later run copies a file before changing
it, so the descriptors keep the content. Beyond the descriptor limit, it compares the inode, size and mtime, and gives `EIO`
for a replaced file. A short read is an error. The check for other runs continues in the background.

**Test.** `tests/integration/test_output_integrity.py::test_background_reader_keeps_its_own_run_s_bytes` and
`test_run_that_reads_a_background_mount_fails`.

Any tester, reviewer or developer that this file credits was a model.
