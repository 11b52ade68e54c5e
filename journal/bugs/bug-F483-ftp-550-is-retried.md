# F483: an FTP import retried an unreadable file until its timeout

**Found by** a review of F450's fix. With the reply 550 to RETR, `pinch publish` went on waiting.

**Cause.** No error of `ftplib` counted as permanent.

**Fix.** The reply 550 ends the import with status 2. Other replies are retried, since a busy server may refuse a login with 530.

**Test.** `tests/integration/test_import_ftp.py::test_entry_that_would_be_incomplete_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
