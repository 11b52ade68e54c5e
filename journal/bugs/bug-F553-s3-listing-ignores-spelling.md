# A Zarr group at `a//b` had no arrays through `{s3}`

Found by a model tester. The run exited with 0.

**Cause.** A read resolved its key as a path, but a prefix with an empty name, `.` or `..` got an empty listing.

**Fix.** A listing resolves its prefix with the read's function, and its keys keep the prefix's spelling.

**Tests.** `tests/unit/test_gateway_listing.py`, and `tests/libraries/test_gateway_namespace.py`.

**A sibling.** s3fs reads `BUCKET//group`, but lists `group/`, so Zarr found no members there either. No listing can match that, so a key with a leading slash is refused, and fails the run.
