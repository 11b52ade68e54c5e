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

[unreported-failures.md](unreported-failures.md) covers h5py's virtual datasets and other linked files.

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
- Loops over many small files are bound by the agent's predictors: 5,000 files cost the reader 0.12 s of CPU.
