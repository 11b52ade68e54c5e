# An S3 import from rclone failed on an empty directory

**Found.** By the transfers tester, retesting the earlier fixes. The import ended with FileNotFoundError.

**Cause.** The server lists a prefix without keys, which s3fs reports as absent.

**Fix.** Such a prefix is an empty directory once a request of our own confirms that. Checked against rclone.

**Test.** `test_import_sources.py`: `test_prefix_without_keys_is_an_empty_directory`.

Any tester, reviewer or developer that this file credits was a model.
