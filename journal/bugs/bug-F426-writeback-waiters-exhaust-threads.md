# F426: requests that wait for the final writeback could take all of the server's threads

**Found by** the tester of the runs' last fixes. A failed run left a dirty mapping and 160 threads that created files. It ended about 15 s later, and each thread got one `EROFS`. With 8 threads, all writes succeeded.
A regression of [F411](bug-F411-marker-overtakes-final-writeback.md), which stays, since that bug gave a wrong result.

**Cause.** Each waiting request held one of the 128 threads, so the writeback's WRITE was not read until their timeout.

**Fix.** Those requests go into a queue, and one thread waits for the writeback and answers them in order. That holds under any limit that leaves the server two threads.

**Test.** `tests/integration/test_writeback_threads.py`. A run that left 300 threads and 40 dirty mappings took 20 s to end before the fix, and 195 calls got `EROFS`.
With it, three such runs took 1.7 to 3.9 s, no call failed, and every file was in the output.

**Cost.** A queued request waits for those ahead of it, even if its process has been killed.

Any tester, reviewer or developer that this file credits was a model.
