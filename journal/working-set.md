# Prefetch and a working set that fits

**Problem.** Epochs over 42 MiB in a budget of 64 transferred 750 to 1,440 MiB (F568). A plan that ran past each epoch's end took every slot without a predicted use.
Its refetches counted as hits, which paid for the waste, so the waste limit never applied.

**Rule.** A prefetch of blocks that were never read gets only the slots that no *protected* block needs, and unpinned blocks of its kind leave first (`scheduler/working_set.py`).

| Protected | When | Result |
| --- | --- | --- |
| Every block that was read | From the first exhaustive plan that knows no reuse, until a block that was read is evicted | An overlong plan causes no second fetch, for a working set up to about 84% of the cache |
| A block that was read, evicted and fetched again | Always | After a wrong plan or an earlier phase, the working set is fetched a bounded number of times: the test allows a mean of 3 in 8 epochs |

Up to an eighth of the cache remains for a reader that moves on. After the first overflow, it earns that with reads of new blocks.

The tester's epochs now transfer 63 to 64 MiB in three runs.

| Tried or considered | Why not |
| --- | --- |
| No credit for refetches in the waste limit (not built) | Credit from an earlier scan would pay for a storm of the same size |
| Protect ARC's frequent list (not built) | An analysis that reads everything twice would lose its windows |
| Protect only the returned blocks that are cached | Each eviction freed the slot for the next: up to 11 fetches of each block in 12 epochs |
| Count evicted blocks that had returned unread | A sparse pass after a dense one had 208 misses, where its test allows 100 |
| Protect first reads from another run's trace too | 21% more fetches than Belady, where the test allows 20% |
| Limit only the exhaustive plan, or leave the others a quarter | Their first guess evicted one block, and LRU then the whole cycle: 166 MiB |
