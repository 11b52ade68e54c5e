# Gathers from mapped arrays

## The problem

`isolation_distances` gathers 300 sorted random rows of 384 bytes, 310 times, from a mapped file of 192 MB with a budget of 128 MiB. It took over 20 times the local time, and fetched 4 to 8 GB.
The page cache holds about 135 MB of the file, so 66,000 of the 93,000 rows cause no read. A cursor's fitted map sees only the others, behind the mount's windows. It forecasts the hidden rows too, or loses to a stream.

**The floor.** Each index array is drawn just before its gather, so no later gather can be known, and each costs a round trip: 6.2 s. The 27,000 faults cost about 4 s, and the analysis 3 s.
That is 13 s, or 4.5 times. The 14,000 fetched blocks take 1.5 s on the link, within the round trips. Belady's bytes are out of reach without the future.

## The design

**Decode the operands instead of fitting a map.** The topmost mapped array on a thread's stack is followed by its index. The array's header has its address and strides, and `/proc/PID/maps` the file offset.
One miss confirms the result. This covers integer arrays and lists, masks, broadcast tuples with slices, `take`, strided views, and the lists of views that `stack` and `concatenate` copy.

- **Rows whose pages are mapped are omitted,** by the page table, within the first 256 extents.
- **Cursors come first,** because only they can forecast a gather that has not begun. A gather starts after eight misses that no cursor has explained.
- **A gather is preferred, and hidden from cursors,** if it has 128 blocks or more and omits an eighth of them.
- **Gathers that move by a repeated shift are left to the agent,** which predicts the next one.

## Result

Three alternating passes on a 32-core machine over emulated `wan`, with `--short --seed 107`, no traces, four suites at once, four cores for each worker, and a timeout of 60 s.
"After" is f591d698 with this `worker/lookahead` alone. The first pass of "before" waited 77 s for the host.

| | Before | After |
| --- | --- | --- |
| `isolation_distances`, s | Three timeouts | 27.8, 28.1, 25.8 (8.3 to 10.2 times) |
| GB fetched | 4.7 to 5.2 by the timeout | 1.1 to 1.2 |
| Prediction CPU s | 11.2 to 16.6 | 4.5 to 6.0 |
| `day`, its 8 first runs, s | 26.4, 22.8, 22.7 | 23.2, 24.2, 21.3 |
| `real`, 4 first runs, s | 51.0, 38.3, 36.7 | 38.2, 36.9, 32.8 |
| `fancy_index_batches`, stall s; MB | 0.3; 150 to 164 | **0.8, 0.4, 0.5; 397, 151, 150** |
| `pool_of_pixel_patches`, s; prediction CPU s | 13.9 to 16.1; 3.0 to 5.4 | 12.9 to 15.8; **6.7 to 8.0** |
| `pool_of_trace_patches`, s; prediction CPU s | 10.0 to 12.9; 3.5 to 4.0 | 9.2 to 11.2; **4.2 to 5.5** |
| `ecog_band_power`, peak unreclaimable MiB | 197 to 210 | 200 to 223 |

Seven other idioms did not change beyond their spread. The causes of the bold figures were not examined.

Each change by itself, in single runs on four cores that the cluster shared, at a load of 60 to 130. The scripts other than `isolation_distances` were written for this work, and it was tuned on them.

| Change | Run | Before, after |
| --- | --- | --- |
| Decoded operands | `isolation_distances` | Stall 36.5, 22.9 s; 3.8, 2.8 GB |
| Mapped pages are omitted | The same | Stall 22.9, 17.7 s; 2.8, 1.2 GB; agent 27, 14 CPU s |
| All of it | `rows[labels == unit]`, 20 times | 13.2, 5.7 to 6.3 s; 1,768, 570 MiB |
| | 80 gathers from 3 threads | 10.9, 5.1 s; 970, 482 MiB |
| | Shuffled batches of 256 short rows | 11.2, 7.5 s; 951, 383 MiB |
| Strided views | `array[start::step]`, 12 times | Stall 3.1, 1.1 s; 443, 180 MiB |
| | 80 random boxes of a volume | Stall 3.5, 3.1 s; 255, 200 MiB |
| Masks in pieces of 65,536 instead of 8,192 | `rows[labels == unit]` | Prediction 2.3, 1.2 to 1.4 CPU s |
| Inner loops first, and cached rewrites of paths | `segment_sampled_frames` | Prediction 2.9 to 3.5, 2.8 CPU s. Its slowdown stayed at 6 |
| A new cursor needs five more steps to reset the search's budget | `correlation_image_windows` | Prediction 1.9 to 2.2, 1.7 to 2.6 CPU s: no measurable gain |

## Failures and wrong guesses

- **Gathers before cursors.** With each gather forecast at its first miss, cursors no longer found the shuffled order of which the batches were slices: 155 waits instead of 36. Showing them six gathers of each 128 did not help, because a cursor learns from readers that wait.
- **Adjacent arguments look like operands.** `f(data, times)` matched while `concatenate` copied `data[t : t + n]`. Decoding the list of views, which is higher on the stack, removed that.
- **Omitting mapped pages throughout a long gather.** The kernel reclaims them before their turn, and each then costs a round trip: 21 s instead of 14 for 30,000 indexes. With the horizon it takes 13 s.
- **Contiguous views** gained nothing over the agent's run lengths, so they are not forecast.
- **Strided views displaced a correct shift** in a regular loop over tiles: 50 to 120 waits instead of 22. A cursor sometimes does the same without them: 163 waits in one of two runs.

## What remains

- `isolation_distances` is at twice its floor. The agent takes 12 to 14 CPU s, so a gather's blocks arrive about 15 ms after its first. About every second gather misses again, probably on a page that was reclaimed after the forecast.
- `segment_sampled_frames` and `few_spikes_per_unit` wait one round trip for each inner sequence, which is computed just before its first read. A restart adds 12 and 4 ms to it.
- **A fruitless search still exceeds 2 ms for each read.** `correlation_image_windows` takes about 10 ms for each wait. In its overlapping scans, wrong cursors follow several steps, and each resets the budget.

## Untried, in order of expected gain

1. Omit mapped pages from a cursor's next steps too. A Python loop over short rows of the same file leaves half of its prefetched blocks unused.
2. Credit a search with the blocks that its forecasts have fetched and that were read, which only the agent knows.
3. Use small fault windows for blocks that the disk tier holds, so that the page cache keeps the others. Together they could hold this file.
4. Continue a preferred gather through the array of which its index is a slice.

## Python 3.14

Its frames set the lowest bit of a borrowed reference, such as a function's argument, so no operand was found, and 18 tests of gathers failed. That bit is now ignored in frames,
and `scripts/test_environment` runs those tests. Under 3.14, the unit test of a ZIP archive's members by name has 62 misses instead of at most 15; the cause is unknown.
