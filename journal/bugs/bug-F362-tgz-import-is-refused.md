# A `.tgz` file was refused as damaged

**Found.** As a tester's lead, which a test confirmed.

**Cause.** fsspec infers a tar file's compression from its last suffix, and knows no `.tgz`, `.tbz`, `.tbz2` or `.txz`.

**Fix.** The import detects the compression by content ([F381](bug-F381-compression-from-suffix.md)).

**Test.** `tests/integration/test_import_archives.py`: `test_compressed_tar_with_a_decimal_record_size_is_imported`.

Any tester, reviewer or developer that this file credits was a model.
