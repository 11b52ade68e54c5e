# F562: a zip import was quadratic

**Found by** the reviewer of the design. A member of 160 MiB cost 6.7 GiB of downloads.

**Cause.** Each chunk opened its member again, and a seek decompresses from the start.

**Fix.** One process keeps the member open. See [archive-order.md](../archive-order.md).

**Test.** `tests/integration/test_import_archives.py::test_archive_is_downloaded_once_or_twice`.

Any tester, reviewer or developer that this file credits was a model.
