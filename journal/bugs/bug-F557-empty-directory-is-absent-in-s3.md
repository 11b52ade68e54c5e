# Empty directories were absent through `{s3}`

Found by a model tester. s3fs's `isdir` was false, and pyarrow reported `NotFound`.

**Cause.** An empty directory had no key.

**Fix.** It is the empty object `NAME/`, for a read and in the listing of exactly that prefix. A marker in recursive listings was rejected: s3fs's `find` counts it as a file.

**Cost.** s3fs's `ls` and `walk` show the marker in an empty directory, as for any bucket with markers: they send the same request as `isdir`. A recursive listing still omits empty directories.

**Test.** `tests/libraries/test_gateway_namespace.py`.
