# Random reads

**Problem.** Reads at random offsets cost one round trip each while the link and the cache are idle. In `noise_levels`, 417
of 419 misses take a single round trip (median 25 ms), so only hits can save time. Synthetic patterns
(`python -m benchmarks.patterns`) then showed a worse case. Where random reads were dense, the region predictor started a
stream or a fill at nearly every miss, and their unread blocks were dropped before the reader came back. Uniform reads of
150 MiB under an 800 MiB budget fetched 16 times the bytes of a whole-chunk LRU, and stalled 28 times as long.

## The design

The retention predictor fetches the rest of a missed chunk, and the scheduler keeps it in either tier, unpinned, behind
every predicted block and ahead of every unpredicted one.

- **Worth.** The rate at which reads return to earlier chunks estimates the probability `p` that a read is in a given
  chunk. That needs no model of the extent, and covers several files and skewed popularity. After `n` reads, `n` more are
  expected, so a chunk saves `p * n` round trips. It is fetched if those outweigh an eighth of its link time, and if a full
  cache would hit at least 4% of the reads.
- **Keeping.** Replacing one random chunk by another gains nothing, so a chunk is released only when its file, or the chunk,
  has been idle for several of its mean intervals.
- **Bytes.** Only chunks that were read are fetched, so the bytes stay at or below a whole-chunk LRU's. That also bounds the gain: at
  800 MiB, fetching the whole of each `noise_levels` file would hit most reads, for about twice the LRU's bytes.
- **Demands** go first: retained blocks are fetched after all plans, with at most half a round trip's bytes in flight.

Simulated stall seconds on `wan`, with the bytes relative to a whole-chunk LRU:

| Pattern | 128 MiB: before | After | LRU | 800 MiB: before | After | LRU |
| --- | --- | --- | --- | --- | --- | --- |
| Uniform in 150 MiB | 20.5 (2.47) | 8.8 (0.16) | 5.9 | 21.7 (16.05) | 2.1 (1.04) | 0.8 |
| Uniform in 600 MiB | 19.9 (0.60) | 17.5 (0.07) | 16.5 | 19.6 (2.65) | 4.4 (1.00) | 3.1 |
| Shuffled over 12 files | 23.4 (0.83) | 19.4 (0.06) | 18.2 | 23.7 (5.86) | 3.8 (1.00) | 2.5 |
| Zipf rows | 29.9 (0.02) | 30.7 (0.02) | 46.7 | 30.5 (0.44) | 5.1 (1.00) | 3.1 |
| Uniform in 16 GiB | 12.5 (0.04) | 12.5 (0.04) | 12.4 | 12.5 (0.04) | 12.3 (0.28) | 12.0 |

The LRU has no reserve and no disk latency, and fetches from the first miss. These patterns were used during development.

Measured over the emulated `wan` link on a busy machine, through handles, two alternating passes: the two `noise_levels` runs
stall 21.2 and 21.4 s before, and 20.2 and 20.1 s after, for 1,120 MB instead of 590. The median miss is unchanged. At 800 MiB, one
run stalled 8.8 s for 1,320 MB; a hit in the disk tier took 4.7 ms. The gain is about half of the 12% that the cache's share of a
file suggests: the first revisit takes some 20 reads, each file needs 14 misses to fill, and 11% of the reads cross a
chunk's end.

## What failed (simulated)

| Tried | Result |
| --- | --- |
| Any revisit after 8 reads as evidence | Thread pools in one shard looked random and lost their stream: `ecog_band_power` 0.28 to 3.07 s. Reads beside the last chunks are now no evidence |
| Looking at the last 4 reads for that | In 22 chunks, 44% of uniform reads are beside one by chance, and nothing was retained. With 2 reads it is |
| Reserving one slot for each block that was read twice | Zipf rows 29.9 to 33.7 s: retained chunks displaced blocks that were read once. With three slots, 30.6 |
| Leaving the region predictor on | Its pinned fills pushed retained blocks out, and tripled the bytes for 150 MiB |
| A capacity that ignored other plans' pins | 22 of 27 chunks stayed resident. A wrong replay pinned most of the rest: it had aligned the run with its own last reads, which always agree |
| No stream if a later chunk was read recently | Random walk 2.1 to 1.5 times the LRU's bytes, but `zarr3_lfp` and `xarray_reduction` stalled 0.7 s more |

## Open

- A random walk is left to the region predictor, and fetches 2.2 times the LRU's bytes.
- Small files in random order gain nothing. Fetching unread siblings would halve the stall of a full shuffle by estimate, but costs up to 1.5
  times the LRU's bytes when the analysis reads only a sample.
- Under a shared agent, only the run's memory tier is filled.
