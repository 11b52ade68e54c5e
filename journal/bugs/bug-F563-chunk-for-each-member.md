# F563: an archive's import fetched 8 MiB for each unsorted member

**Found by** the reviewer of the design. 37 MiB cost 4.2 GiB.

**Cause.** Members were read twice, in the manifest's order, through a cache of one chunk.

**Fix.** They are read in the archive's order. See [archive-order.md](../archive-order.md).

**Test.** `tests/integration/test_import_archives.py::test_archive_is_downloaded_once_or_twice`.

Any tester, reviewer or developer that this file credits was a model.
