# Numeric names were taken for a Zarr 2 array

**Found.** By the transfers tester, retesting the earlier fixes. On a server that forbids all dot files, a Zarr 3 array and
numbered subjects were refused.

**Cause.** The check ignored a `zarr.json` above the directory, and counted directories as chunks.

**Fix.** It needs a numeric file and no `zarr.json` above. A directory of numeric files alone is still refused there.

**Test.** `test_import_sources.py`: `test_numeric_names_on_a_server_that_forbids_dot_files`.

**Expected failure.** The remaining refusal:
`tests/faults/test_known_issues.py::test_numeric_file_names_are_imported_from_a_server_that_forbids_dot_files`.

## Attempts

Names with a leading zero, or with different numbers of dots, are no chunks and are now imported. Requiring a chunk `0`
would admit `101` and `102`, but also a sparse array without its `.zarray`, which trades a refusal for an incomplete import. The
server's responses for those two directories are equal, so the refusal stays.

## Proof

A one-dimensional Zarr 2 array without a compressor, of which only the chunks `101` and `102` are written, can have any bytes in them. If the server forbids `.zarray`, its listing, its files and its status 403 equal
those of a directory with two ordinary files. Importing both loses the array's metadata, and refusing both loses nothing. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
