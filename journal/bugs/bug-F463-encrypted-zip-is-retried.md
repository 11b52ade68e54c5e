# F463: the import of an encrypted zip file was retried until `--timeout`

**Found by** a review of the known leads. It exited with 69. So did a member with a compression method that Python lacks, such as Deflate64.

**Cause.** zipfile raises RuntimeError and NotImplementedError, and an error that is not known to be permanent is retried.

**Fix.** The scan refuses an encrypted member by its flag, and NotImplementedError is permanent. Both exit with 2, and name the member.

**Test.** `tests/integration/test_import_archives.py::test_zip_member_that_cannot_be_decoded_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
