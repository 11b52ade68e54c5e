# A read of a lost chunk waits instead of failing (open)

A documented limit of `pinch mount`, of a run's background processes and of notebooks: the chunk is logged, and the read waits.

**Cause.** It is deliberate. No launcher's status can report a failure there, so the read may end only in a way that nothing swallows.

## Attempts

| Way to end the read | Result |
| --- | --- |
| An errno | zarr 2 returns fill values, and `np.fromfile` a wrong array ([mount-lifetime.md](../mount-lifetime.md)) |
| A signal with a handler | The same, once the handler returns (measured there) |
| SIGKILL of the reader | Its consumers go on: a shell pipeline whose first command was killed printed the count of half its input, with status 0 |
| SIGKILL of the consumers too | Under `pinch mount` they are unknown. It would also discard a notebook's state, although a returning node or a new publish can still end the wait |
| SIGKILL of all descendants of a finished run | Not safe either. In `pinch run -- sh -c '(head ...; tail ...) &' \| wc -c`, the consumer is outside the run. With the version deleted, `kill_descendants` made it print 1,000 of 12,000,001 bytes, and both statuses were 0 |

So each can give a wrong answer or lose work, and the wait stays.

**Test.** `tests/faults/test_mount_limits.py::test_read_of_a_removed_chunk_fails`, expected to fail.
