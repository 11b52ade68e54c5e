# A tar file with a tail of zeros was imported

**Found.** By the tester of the transfers' fixes. An interrupted download into a preallocated file gave one wrong file, and lacked three.

**Cause.** The fix of F223 took up to 8 MiB of zeros for padding.

**Fix.** Padding is shorter than a record. A record over 64 KiB must be a power of 2 that divides the archive's size.

**Test.** `tests/integration/test_import_archives.py`: `test_tar_that_ends_early_is_refused` and `test_tar_with_any_usual_record_size_is_imported`.

**Cost and limits.** An archive from `tar -b 1000` may have to be extracted first. Zeros that begin in the last member, or in the last 64 KiB, equal a
valid archive. `test_tar_with_zeros_from_its_last_member_is_refused` is the expected failure.
