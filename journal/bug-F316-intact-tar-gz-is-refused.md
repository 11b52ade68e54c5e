# An intact compressed tar file with a large record is refused (open)

**Found.** By the second tester of the transfers' fixes. An archive from `tar -b 1000 -czf` counted as incomplete. It was a regression from F288.

**Cause.** The limit on trailing zeros applied to compressed files too, whose checksum shows that the download is complete.

**Attempt that was undone.** Allowing a compressed file any record of up to 8 MiB. The next tester then compressed an interrupted download, whose tail was zeros, and 2 of its
5 files were imported with status 0. The two archives look alike, and the refusal loses nothing.

**Test.** In `tests/integration/test_import_archives.py`, `test_compressed_tar_with_an_unaligned_large_record_is_imported` is the expected failure, and
`test_tar_that_was_compressed_with_a_zero_tail_is_refused` fails with that attempt.
