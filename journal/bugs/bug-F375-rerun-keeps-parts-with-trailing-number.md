# A shorter rerun kept parts whose index is followed by another number

**Found.** By the tester of the transfers' last fixes. `trials-1.lz4.parquet` stayed beside a new `trials-0.lz4.parquet`. It was a regression from F330.

**Cause.** The name's last number was taken for the index.

**Fix.** The index is a number in which the name differs from that of the base's next file.

**Test.** `tests/integration/test_save_conflicts.py`: `test_rerun_with_fewer_named_parts_is_refused`, and `sub1_lag0.parquet` in `test_first_of_several_numbered_files_is_copied_and_corrected`.

Any tester, reviewer or developer that this file credits was a model.
