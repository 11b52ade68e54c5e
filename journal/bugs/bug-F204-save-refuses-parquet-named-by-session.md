# Parquet files named by session UUIDs were refused as parts of one table

**Found.** By the second tester of the transfers, retesting the fixes. Of tasks that each saved `trials_UUID.parquet`, all
but the first were refused. The fix of F170 had caused it.

**Cause.** A UUID anywhere in the name marked a part.

**Fix.** A UUID after a prefix other than `part`, `data` or digits marks a part only in a directory `KEY=VALUE` or
`NAME.parquet`. Matching only the names of pyarrow would have merged the reruns of other writers. A bare `UUID.parquet` is
still taken for a part, and parts with a custom prefix in a plain directory are merged like any other files.

**Test.** `test_save.py`: `test_uuid_after_a_custom_prefix_is_a_part_only_in_a_table`.

Any tester, reviewer or developer that this file credits was a model.
