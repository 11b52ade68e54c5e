# An intact compressed tar file with a large record was refused

**Found.** By the second tester of the transfers' fixes. An archive from `tar -b 1000 -czf` counted as incomplete. It was a regression from F288.

**Cause.** The limit on trailing zeros applied to compressed files too, whose checksum shows that the download is complete.

**Fix.** A gzip, xz or bzip2 file may have any record of up to 8 MiB.

**Test.** `tests/integration/test_import_archives.py`: `test_compressed_tar_with_an_unaligned_large_record_is_imported`.

**Cost and limits.** A tar file that got a tail of up to 8 MiB of zeros before it was compressed is imported, as `tar` would extract it.
