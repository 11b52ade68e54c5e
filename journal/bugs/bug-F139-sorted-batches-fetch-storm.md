# F139: sorted random batches fetched the whole file in every pass

**Found by** the tester of the worker: 3,168 MiB for eight sparse passes over 400 MiB, against 204 MiB without prefetch.

**Cause.** The fix of K17 lets a stream run ahead of a sparse reader while it fetches no dropped chunk again. It remembered dropped chunks only up to four times the cache.

**Fix.** A bitmap of 64 KiB remembers them for the whole run, and the exempt fetches are charged to the run's allowance. Only the first pass is streamed.

**Test.** `unit/test_prefetch_waste.py::test_repeated_sparse_passes_stream_through_the_file_only_once`, and the script `worker_sorted_batches_cause_fetch_storm`.

**Cost.** Later sparse passes miss. As the bitmap fills, after some hundred thousand chunks, first passes do too.

Any tester, reviewer or developer that this file credits was a model.
