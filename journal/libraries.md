# Real libraries through handles, fsspec and the Zarr store

Method: each library ran on a local copy and through every interface, and the results were compared exactly
(`tests/libraries`). Times are from `python -m benchmarks.libraries`, over the emulated `wan` link, on a machine whose
load average was 35 to 60 on 32 cores. They are single runs unless stated, so only large ratios mean anything.

## Wrong or missing behavior

| Finding | Change |
| --- | --- |
| `get_store` failed to import under zarr 2 | It returns an fsspec mapper there, which zarr 2 turns into its own `FSStore`. A store class of ours would have repeated that one |
| fsspec's `cat` takes `power[1]/0.0` for a pattern, and zarr 2 takes no match for an absent chunk | A path whose wildcard components exist is literal |
| `readline(size)` returned more than `size`: CPython's `IOBase.readline` applies the limit to each result of `peek` | `LazyFile` has its own. A property-based comparison with `BytesIO` found it |
| A pickled file system resolved a name without a version again on another machine | The pickle has the versions that the instance has resolved |
| Workers that started before the first `pinch.open` each had an agent, a budget and a version, and exited without a check | See below |
| The exit handler could end the run before `multiprocessing` had joined its workers | It defers to a finalizer that runs after the join |

[linked-files.md](linked-files.md) covers h5py's virtual datasets and other linked files.

Two suspected faults were the tests': SpikeInterface's parallel mean templates differ in the last bit between any
two runs, and a segmentation fault came from using the traces of a freed shared-memory recording.

## One run for a process tree

The environment variable reaches only workers that start after the first open. Options:

1. Put the agent's address in pickles. That misses workers that open by name or URL.
2. Refuse to start an agent in a worker. That breaks `dask worker` on another machine, whose nanny is the parent.
3. End a worker whose read has failed, or raise a `BaseException`. `multiprocessing.Pool` then waits forever.
4. **Chosen:** derive the address from the parent's process ID and `multiprocessing`'s authentication key. The first
   process to bind it starts the agent, which lives as long as the parent. `import pinch` registers the exit check.

A main process that never imports `pinch` has no handler. [unreported-failures.md](unreported-failures.md) replaces
the key by the main process's auxiliary vector, and says what its workers do.

## Speed

Seconds for the first pass / the second pass.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| `cat_ranges` announces the remaining ranges at its first miss | 500 ranges of 4 KiB | 6.69 / 0.01 | 0.35 / 0.01 |
| `cat` does the same, which is how zarr 2 reads | 500 scattered files | 11.51 / 0.14 | 1.12 / 0.05 |
| An 8 KiB buffer for small consecutive reads | 300,000 reads of 16 bytes | 1.70 / 1.43 | 0.49 / 0.21 |
| The same buffer for lines | 300,000 lines | 3.03 / 2.56 | 0.56 / 0.34 |
| The Zarr store waits for manifest pages in threads, not on the event loop | 300 of 32,768 chunks, `--no-prefetch`, medians of 3 | 3.05 / 0.14 | 1.32 / 0.21 |

- The last change costs a thread switch whenever a page is not among the reader's 16 decoded ones, which is the
  slower second pass.
- What remains of the scattered `cat` is probably its manifest pages, which are looked up one after another.
- `io.BufferedReader` around a raw file was rejected without a measurement: it splits a large read into two requests,
  and so two round trips, and a fork can copy its lock while it is held. Our buffer ends at the block boundary and
  fills only for consecutive reads, so that index inference still sees the exact offset of every seek.
- An asynchronous fsspec file system was not built: zarr 3 through a URL was already no slower than on a local path.

## The cost of a call

CPU time of the calling thread, with all blocks cached, on a busy machine. Imports are medians of 11, three times
alternately, after `import numpy`. The other rows are the best of 4 passes in one run each.

| Change | Case | Local | Before | After |
| --- | --- | --- | --- | --- |
| The code that starts an agent is imported only without a launcher | `import pinch; pinch.open`, ms | | 35 to 38 | 27 to 29 |
| `LazyFile` has slots, and one tuple for its buffer | `read(16)`, µs | 0.05 to 0.10 | 0.72 | 0.28 |
| The same, and `readline` no longer calls `read` | A line, µs | 0.03 to 0.05 | 1.28 | 0.40 |
| None | Open and read 3 kB, µs | 16 | 22 | 17 |
| None | `seek` and a read of 4 KiB, µs | 3 | 6 | 6 |
| None | `seek` and a read of 256 KiB, µs | 14 | 27 | 26 |
| None | The Zarr store's `get`, µs | 52 to 174 | 11 | 17 |
| None | fsspec's `cat_file`, µs | 17 | 18 | 21 |

- `msgspec` is 12 ms of the import and `socket` 3. Manifest pages are MessagePack, so the reader needs the former. The
  first `pinch.open` and `dataset.open` under `pinch run` add 2 to 3 ms on loopback.
- The code that records failures stays an eager import: with no free descriptor, a late import would itself raise `OSError`.
- Calls are not the mix's gap. Its analyses make 350 to 24,000 calls on file objects.

## Many small files

5,000 files of 3 kB cost the reader 0.13 s of CPU and the agent 0.9 to 1.6 s, which is the wall time. The agent's profile is
flat: observing reads 43%, planning and starting fetches 17%, receiving 13%. Each file is one request. Three experiments on
loopback, three alternating runs each, in seconds:

| Experiment | First pass | Second pass |
| --- | --- | --- |
| None | 0.92 to 1.66 | 0.28 to 0.37 |
| A request for a page does not wait for the access logs to be consumed | 0.93 to 1.33 | 0.16 to 0.37 |
| No loop plan for a one-block file that the listing predicted | 1.06 to 1.22 | 0.33 to 0.36 |
| Repeated reads are dropped from batches over 16 records, not 96 | 0.96 to 1.23 | 0.10 to 0.16 |

None was kept. The first two are within the noise. The third removes more repeats from traces, and was not tried on the
mix. The first pass would need requests for several chunks, and predictors that take a run of files as one access.

## Each interface at 1eba985

Each cell has the seconds of a first pass, with an empty cache and no trace, then those of a second pass in the same
process, and in parentheses the megabytes downloaded. Launch and imports are not timed. The local copy is in memory.

| Case | Local | Mount | Handle | URL | remfile |
| --- | --- | --- | --- | --- | --- |
| fsspec `find`, 20,000 files | 0.20 / 0.21 | 0.69 / 0.22 (2) | | 0.21 / 0.30 (2) | |
| Two fsspec globs, 20,000 files | 0.15 / 0.26 | 0.72 / 0.30 (2) | | 0.30 / 0.21 (2) | |
| 5,000 files of 3 kB, in order | 0.09 / 0.08 | 2.16 / 1.84 (18) | 1.80 / 0.45 (21) | 1.78 / 0.54 (20) | |
| fsspec `cat`, 500 scattered files | 0.02 / 0.01 | 12.10 / 0.13 (16) | | 0.26 / 0.04 (3) | |
| fsspec `cat_ranges`, 500 scattered ranges | 0.01 / 0.00 | 7.02 / 0.02 (195) | | 0.35 / 0.01 (34) | |
| 300,000 reads of 16 bytes | 0.08 / 0.08 | 0.42 / 0.10 (14) | 0.42 / 0.12 (11) | 0.42 / 0.12 (12) | |
| `np.load`, 256 MiB | 0.45 / 0.53 | 1.46 / 0.98 (270) | 2.00 / 0.72 (270) | 1.60 / 0.70 (270) | |
| 300,000 lines | 0.02 / 0.02 | 0.45 / 0.13 (12) | 0.51 / 0.17 (12) | 0.51 / 0.17 (12) | |
| `pd.read_csv`, 300,000 rows | 0.05 / 0.05 | 0.67 / 0.08 (12) | 0.56 / 0.16 (12) | 0.55 / 0.17 (12) | |
| pynwb, opening 500 series | 1.40 / 1.56 | 2.64 / 1.89 (50) | 2.72 / 1.80 (52) | 2.69 / 1.39 (50) | 6.53 / 6.18 (103) |
| h5py, one channel of 64 | 0.15 / 0.14 | 0.83 / 0.16 (49) | 0.82 / 0.15 (49) | 0.86 / 0.15 (49) | 4.49 / 4.42 (99) |
| zarr 3, one channel: 1,024 chunks | 0.95 / 1.01 | 1.07 / 1.30 (26) | 0.71 / 0.51 (26) | 0.67 / 0.64 (26) | |
| zarr 3, 300 scattered chunks of 32,768 | 0.22 / 0.21 | 1.15 / 0.27 (17) | 1.03 / 0.21 (17) | 1.28 / 0.25 (18) | |
| zarr 3, one channel of a sharded array | 1.30 / 1.25 | 1.74 / 1.15 (101) | 1.06 / 0.58 (103) | 1.29 / 0.79 (101) | |
| tifffile, every tenth of 2,000 frames | 0.05 / 0.05 | 0.66 / 0.07 (30) | 0.65 / 0.02 (30) | 0.67 / 0.05 (30) | |

Medians of 3 from `python -m benchmarks.libraries`, recorded at commit 1eba985, over the emulated `wan` link (20 ms), with 8 storage nodes and a
512 MiB budget. The machine was busy (32 cores, load average 20 to 60), so differences below a factor of 2 may be noise.
