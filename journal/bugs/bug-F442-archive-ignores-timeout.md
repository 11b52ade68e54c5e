# F442: the import of an archive on a stalled server ignored `--timeout`

**Found by** the operator tester. With `--timeout 6`, it still waited after 60 s.

**Cause.** Only the outermost file system of a URL got timeouts.

**Fix.** An HTTP or S3 file system below an archive gets them too, and makes no retries of its own.

**Test.** `tests/integration/test_import_archives.py::test_archive_on_a_stalled_server_fails_after_the_timeout`.

**Cost and limits.** fsspec sends HEAD and then GET, so the failure can take longer than `--timeout`. A stalled S3 server was not tried.

Any tester, reviewer or developer that this file credits was a model.
