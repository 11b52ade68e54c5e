# F450: an FTP import cut a linked file to the length of the link

**Found by** the operator tester. The version had 10 of 50,000 bytes, with status 0.

**Cause.** fsspec describes a link as a file with the link's size, and the last read ignored the data that followed it.

**Fix.** `publisher/ftp_listing.py` replaces fsspec's listing. A link is refused, as in an archive, and so is a file that is longer than its listed size.

**Test.** `tests/integration/test_import_ftp.py::test_entry_that_would_be_incomplete_is_refused`.

**Limit.** A tester saw once that pyftpdlib's MLSD gives no refusal: a symlink was followed, and a named pipe became an empty file. Whether that listing tells them from files was not examined.

Any tester, reviewer or developer that this file credits was a model.
