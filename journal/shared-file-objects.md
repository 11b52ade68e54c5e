# File objects that threads share

**Problem.** A read advanced the position after its wait, and started again if the position had changed. Another thread's `seek`
therefore moved it. DuckDB calls `seek` and `read` on one file object from several threads, with only the GIL between them.

Sums over a Parquet file of 4 million rows, with DuckDB 2.0.1 and 8 threads. The short interval is `sys.setswitchinterval(1e-6)`.

| Design | Default switch interval | Short interval |
| --- | --- | --- |
| Start again if the position has changed | 8 of 8 queries failed | |
| fsspec's local file system | 8 of 8 failed | 8 of 8 failed |
| A read takes its range first, and `seek` replaces the cursor | 8 of 8 right | Some of 8 failed: the interpreter switches threads on entering `read` |
| The same, with the cursor as a keyword of a `functools.partial` | 30 of 30 right | 30 of 30 right, but `read(16)` took 1.0 µs instead of 0.3 to 0.45 |
| **The same, with the cursor as a default argument** | | 30 of 30 right; `read(16)` 0.41 to 0.53 µs against 0.40 to 0.63 before, on a busy machine |

A position for each thread was rejected: a thread that seeks for another one, under a lock, works on a local file. A lock in the
object would not join the two calls.

## Signal handlers

A handler runs inside Pinch's `try` blocks, and `TimeoutError` is an `OSError`. Blocking signals would cost two system calls for each
read, and delay Ctrl-C. Instead, an `except` clause passes an error on if its traceback has a frame that was called with the
interrupted frame, or if it has no `errno` and comes from outside Pinch and the standard library. Any other error fails the run.

## The seal

Without x86's memory order, a reader checks its copy against the slot's seal. The seal was the key followed by a part of the digest,
so the old key with the new digest was valid: 8 of 28 million hits had another file's block. It is now a hash of both.
