# F482: an FTP import dropped the lines of a listing that it could not parse

**Found by** a review of F450's fix. A file whose line lacked the group column was missing from the version, with status 0.

**Cause.** Without MLSD, each line of LIST without nine fields was skipped, as fsspec does.

**Fix.** A line that is not in the format of `ls -l` ends the import, and the refusal quotes it. Only an empty line, `total N` and the error of a server that takes `-a` for a name are ignored.

**Test.** `tests/integration/test_import_ftp.py::test_unparsable_listing_line_is_refused`.

**Cost.** Such a line in the parent of the URL's path is refused too, since that listing describes the path.

Any tester, reviewer or developer that this file credits was a model.
