# A stalled server made an import ignore `--timeout` and signals

**Found.** By the transfer tester. With `--timeout 5`, an S3 import ended after 664 s, and survived SIGTERM as long.

**Cause.** s3fs and botocore made 25 attempts before the first of Pinch, two retry loops were nested, and the read blocked
the event loop.

**Fix.** S3 makes one attempt, and S3 and HTTP have socket timeouts of half of `--timeout`. Sources are read and scanned in
daemon threads. A deadline on the whole call was rejected, because it would fail a slow link that makes progress.

**Test.** `tests/integration/test_import_sources.py`: `test_import_ends_while_the_server_stalls`.

**Cost and limits.** Other backends keep their own timeouts, but no longer delay a signal.

`multiprocessing.pool.ThreadPool` was the first source of daemon threads. It creates semaphores and pipes for each call, so
`threads.py` starts its own.

Any tester, reviewer or developer that this file credits was a model.
