# Intact tar files were refused because of their URL's suffix

**Found.** By the tester of the transfers' last fixes. A plain tar file named `.tgz` failed, as a regression from F362. So did a compressed one with a query, or in a zip file.

**Cause.** The end of the whole URL selected the compression.

**Fix.** The archive's first bytes select it. [F437](bug-F437-tar-suffix-overrides-content.md) extends that to the suffixes that fsspec knows.

**Test.** `tests/integration/test_import_archives.py`: `test_compression_is_detected_by_content`.

**Cost and limits.** Such an archive is opened once more in each process. The tester also met the refusal of a sparse copy, which is the cost of [F288](bug-F288-tar-with-zero-tail.md).

Any tester, reviewer or developer that this file credits was a model.
