# A tar file with a tail of zeros was imported

**Found.** By the tester of the transfers' fixes. An interrupted download into a preallocated file gave one wrong file, and lacked three.

**Cause.** The fix of F223 took up to 8 MiB of zeros for padding.

**Fix.** Padding is shorter than a record. A record over 64 KiB must be a power of 2 that divides the archive's size.

**Test.** `tests/integration/test_import_archives.py`: `test_tar_that_ends_early_is_refused` and `test_tar_with_any_usual_record_size_is_imported`.

**Second fix.** A download into a sparse file leaves a hole. A local plain archive is refused if `SEEK_DATA` finds nothing from its last member's last block on
(`test_interrupted_download_into_a_sparse_file_is_refused`).

**Cost and limits.** An intact archive whose last member ends in zeros must be extracted first if a sparse copy or a compressing file system has made them a hole. Large records are
[F316](bug-F316-intact-tar-gz-is-refused.md).

## Proof

The remainder is a tail of zeros that were written, compressed or served remotely, and that begins in the last member or within the last record. Those bytes equal what `tar` writes for a tree whose last
file ends in zeros, and which has no later files. Headers have checksums, but data has none, and there is no count of members. That archive must be imported
(`test_tar_whose_last_member_ends_in_zeros_is_imported`). No fix is left to try. `test_tar_with_zeros_from_its_last_member_is_refused` is the expected failure.

## The refusal of a sparse file is restored

An audit of the tests found that 6bc9558d had dropped it. A local tar file that ends in a hole may now have only the zeros that tar itself adds, unless `--sha256` matches. So an intact
archive that was copied with holes needs the checksum only if its last file ends in a zero byte, or its records exceed 10 KiB. The test is `test_interrupted_download_into_a_sparse_file_is_refused`.

Any tester, reviewer or developer that this file credits was a model.
