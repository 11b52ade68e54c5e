# F449: an FTP import took an unreadable directory for an empty one

**Found by** the operator tester. The status was 0. Also at 820a07a.

**Cause.** vsftpd lists such a directory as its own child, and fsspec turns an error into an empty listing.

**Fix.** `publisher/ftp_listing.py` replaces fsspec's listing. It enters the directory before LIST, and raises each error.

**Test.** `tests/integration/test_import_ftp.py::test_entry_that_would_be_incomplete_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
