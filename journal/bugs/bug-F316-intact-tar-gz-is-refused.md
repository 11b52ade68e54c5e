# An intact tar file with a large record was refused

**Found.** By the second tester of the transfers' fixes. An archive from `tar -b 1000 -czf` counted as incomplete. It was a regression from F288.

**Cause.** A record over 64 KiB had to be a power of 2.

**Fix.** Partial. It may also divide 10,000 blocks, if the last member's last byte is not zero. Zeros that begin within a member reach that byte.

**Test.** `tests/integration/test_import_archives.py`: `test_tar_with_any_usual_record_size_is_imported`, `test_compressed_tar_with_a_decimal_record_size_is_imported` and
`test_zero_tail_that_fills_a_decimal_record_is_refused`. `test_compressed_tar_with_an_unaligned_large_record_is_imported` is the expected failure.

**Cost and limits.** A tail of zeros is accepted if it begins exactly between two members and is shorter than such a record that divides the archive's size.

## Attempts

Allowing a compressed file any record of up to 8 MiB was undone. The next tester compressed an interrupted download, and 2 of its 5 files were imported with status 0.
`test_tar_that_was_compressed_with_a_zero_tail_is_refused` fails with it.

## Proof

`tar -b N` pads to any multiple of 512 bytes. So every archive with a tail of zeros equals an intact one of its first members, with N its number of blocks. The two tests above have such archives. Accepting every N
accepts every interrupted download, and the refusal loses nothing. No fix is left to try.

Any tester, reviewer or developer that this file credits was a model.
