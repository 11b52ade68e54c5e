# F426: requests that wait for the final writeback can take all of the server's threads (open)

**Found by** the tester of the runs' last fixes. A failed run left a dirty mapping and 160 threads that created files. It ended about 15 s later, and each thread got one `EROFS`. With 8 threads, all writes succeeded.
A regression of [F411](bug-F411-marker-overtakes-final-writeback.md), which stays, since that bug gave a wrong result.

**Cause.** Each waiting request holds one of the 128 threads, so the writeback's WRITE is not read until their timeout.

**Test.** `tests/integration/test_writeback_threads.py`, an expected failure.

**Not tried,** for lack of time: queueing the waiting requests without a thread each.
