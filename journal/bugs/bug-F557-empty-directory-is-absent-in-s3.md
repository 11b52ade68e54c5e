# Empty directories were absent through `{s3}`

Found by a model tester. s3fs's `isdir` was false, and pyarrow reported `NotFound`.

**Cause.** An empty directory had no key.

**Fix.** It is the empty object `NAME/`, for a read and in a delimited listing of exactly that prefix. A marker in recursive listings was rejected: s3fs's `find` counts it as a file.

**Cost** (F666, which a model reviewer found). s3fs's `ls`, `walk` and `find` report one entry in an empty directory, as they do on MinIO. No response avoids that:
`isdir` sends the request of `walk` and needs an entry, and `find` returns whatever `exists` finds. A recursive listing still omits empty directories.

**Test.** `tests/libraries/test_gateway_namespace.py`.
