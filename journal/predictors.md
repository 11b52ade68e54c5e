# Predictors

**Problem.** Only a third of a day's runs repeat a sequence. With replay alone, the baseline took 7.3 times the local
time through the mount. [index-inference.md](index-inference.md) covers the index predictor, and
[mechanisms.md](mechanisms.md) the mechanisms that replaced these predictors.

## What each gains

Simulated stall seconds on `wan`, summed over the 64 recorded traces (495 s of compute), before the listing predictor
was added: `python -m benchmarks.simulate --predictors ...`. A base trace is a first run; the others find the base's trace.
The index predictor needs file content, which these traces lack.

| | Stall s | | Alone | All but this one |
| --- | --- | --- | --- | --- |
| Demand only | 1,094 | replay | 662 | 90 |
| Unpaced replay of the exact sequence | 733 | stride | 845 | 75 |
| 8 MiB sequential readahead | 433 | transfer | 937 | 79 |
| LRU of whole chunks | 195 | sequential | 322 | 341 |
| All five predictors | **71** | region | 638 | 114 |
| The run's own trace | 0 | | | |

The sequential predictor matters most because the kernel cuts every read into 1 MiB requests, and issues them one at a
time. Reading the requested size from `/proc/TID/syscall` would tell the true length, but that is tracing of user code.
The listing predictor came from the second mix, where dask visits chunk files in reverse listing order: 3.7 to 2.6 s on
that trace. That mix is therefore no longer independent of the predictors, and its first figure is the one to quote.

**The simulator's error.** It replays reads one after another, with warm connections and no CPU cost. Against measured runs
with the same reads: 2.26 and 2.16 s simulated for 2.49 and 2.24 measured (threaded Zarr), 0.18 for 0.30 (sequential
passes), 0.00 for 0.00 to 0.10 (reruns), and 3.7 for 2.7 (dask, whose threads' misses overlap). So it is 0.1 to 0.3 s too low for a
run, and up to 40% too high for parallel misses. It says nothing of the mount's or the launcher's overhead.

## Changes, each by itself (simulated)

| Change | Before | After |
| --- | --- | --- |
| Replay one recorded thread at a time once the readers have drifted apart (4 processes whose speeds differ from the trace's) | 47.9 and 10.3 s | 0.36 and 0.18 s |
| When a run exceeds all earlier lengths, predict a second run instead of waiting for 1.5 times the length (`si_noise_seeded`) | 2.06 s | 0.47 s |
| Retry transfer when a trace arrives after the first read | 1.97 s | under 0.49 s |
| The loop template is the last visit of a subtree, not all visits (Zipf chunks) | 77 MiB unused | 34 MiB |
| A source whose plans die young grows its windows more slowly (dask, changed parameter) | 391 MiB unused | 280 MiB |
| Replay tolerates 16 reordered reads in one thread, since Zarr's event loop has one thread ID | `ecog_band_power` rerun 20% unused; `si_waveforms` reruns 6.8 s | 0%; 4.6 s |
| A confirmed block widens a window by 3 blocks instead of 2 | 64 traces 67.4 s | 65.3 s, for 0.4% more bytes |
| A loop over `3.0`, `3.1`, ... continues at `4.0` (`nwbzarr_lfp`) | 0.90 s | 0.37 s |
| A miss just before the last stream's start fills its chunk instead of starting the same stream (`xarray_reduction`, two traces) | 2.94 s | 1.95 s |
| A run that grows in turn with another is no example of a length (12 files in turn) | 45.0 s | 0.29 s |
| A stride may vary by an eighth (later a sixth), up to 512 KiB, and is fetched with a margin | 8.6 s | 0.16 s |

Giving a stream no credit for reads that another plan had fetched cut `nwb_metadata` from 1.58 to 0.29 times the bytes of a
whole-chunk LRU, but added 2.4 s of stall over the 64 traces. It was kept only for proven plans ([interleave.md](interleave.md)).

The first attempt at replay for each thread gained nothing: the leading reader still *matched* the shared plan, beyond its
window, so nothing triggered a realignment. A matched read whose block is absent now does.

## Many small files (measured, mount, `wan`, 24,000 chunk files of 16 KB)

Readahead of manifest pages, loading the pages of a predicted file's directories, `READDIRPLUS`, no `OPENDIR`, and counting
a file as read whole by blocks were made together:

| | Before, s (stall) | After | Local |
| --- | --- | --- | --- |
| Zarr, 9,000 chunks, first run | 12.1 (2.1) | 7.5 (0.4) | 5.4 to 6.6 |
| `find` | 11.1 (2.6) | 4.5 (0.2) | |
| `tar`, first run | 28.1 (12.1) | 11.3 (0.4) | 0.7 |

What remains is FUSE's cost for each request.

## Trade-offs and open problems

- **Region.** On `wan` a round trip is worth 12 MB, so streaming would pay at gaps of several chunks. It stops at two runs a
  chunk, to stay near the bytes of a whole-chunk cache. Sparse ascending passes that no index explains therefore still
  miss (`memmap_waveforms` without its index: 7.1 s against 8.1 on demand). Where it does stream, up to 95% of the bytes are
  unused, and it can take an index-driven run over 25% unused before the fit arrives.
- **Bytes against a whole-chunk LRU** exceed 1.1 on small traces, where one wasted window is a large share: 5 of the 64
  traces, up to 1.8 for `pynapple_psth`, which reads 14 MB.
- **A new version** whose curation moved 8% of the spikes still misses 140 times. Replay explains the other 92%, and the
  index predictor sees too few unexplained reads to take over.
- **Fixed costs** now exceed the stalls of most runs: 0.35 s to launch and exit, and through the mount 50 µs for a small
  request and 300 µs for each MiB. Forking the agent before the launcher's imports would save an estimated 50 ms, and
  overlapping the TLS handshake with the agent's imports 40 ms. Neither was built.
- **Random reads** have [their own entry](random-reads.md).
