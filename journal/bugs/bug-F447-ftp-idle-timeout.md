# F447: an FTP import failed after the server's idle timeout

**Found by** the operator tester. The second scan failed with a broken pipe.

**Cause.** Only a read opened a new connection.

**Fix.** `publisher/ftp_listing.py` replaces fsspec's listing. It reconnects after an error.

**Test.** `tests/integration/test_import_ftp.py::test_listing_is_repeated_after_the_server_has_closed_the_connection`.

Any tester, reviewer or developer that this file credits was a model.
