# Index inference

## Problem

On a first run there is no trace. An analysis that seeks by spike times missed on nearly every read, at 20 ms each:
`spike_waveforms` stalled 61 s through handles at the baseline, and 25 s with the stride, sequential and region
predictors, which fetched 3.5 GB to deliver 0.25 GB. The positions are in an index that the agent has already served.

The fit was later deleted ([predictor-ablation.md](predictor-ablation.md)). Figures below are measured over the
emulated `wan` link unless marked simulated. Those of intermediate steps are single runs, on a host with a load average of
10 to 40, while the scheduler was changing too, so they show direction rather than size.

## Where it runs

| Import | Private memory | Time |
|---|---|---|
| Interpreter | 2.9 MiB | |
| NumPy | 12.6 MiB | 0.11 s |
| NumPy and msgspec | 15.3 MiB | 0.16 s |
| NumPy and the handles' reader | 15.7 MiB | 0.13 s |
| NumPy and h5py | 16.7 MiB | 0.16 s |
| NumPy and numcodecs | 18.0 MiB | 0.13 s |
| NumPy and pyfive | 23.1 MiB | 0.19 s |

So the process imports nothing else of Pinch, speaks JSON, and imports h5py and numcodecs only when a file needs them.
It is not a reader of the agent: a reader's misses are demands, which are counted, can fail the run, and compete with the
analysis. The agent copies blocks from the cache for it, and prefetches those that are absent.

**HDF5 layouts.** Records written at publish time would need a store, a round trip and regeneration, and would not decode
index columns, so they were not built. pyfive costs 10.5 MiB over NumPy, h5py 4.1 MiB. h5py reads through a file
object that refuses blocks which the analysis has not read, so a scan of the groups fetches almost nothing and finds the columns that
the analysis may have used. Only the target's chunk index is fetched, with the children of each B-tree node prefetched
together. That takes 0.7 to 1.1 s for 33,000 chunks, which is where a published record would win.

**Memory.** The first version peaked at 31 MiB on NWB. Skipping a dense index that nothing selects from, computing in place and
calling `malloc_trim` after each batch brought it to 21 MiB together. With pynwb in a 188 MiB cgroup, where the run barely
fits, the agent ends the process and the run succeeds; at 185 MiB the run is killed with or without inference.

## The fit

The design's prototype matched the last 5 offsets against consecutive values of each group. That needs exact, unmerged and
complete reads, and cannot express sets, thresholds or chunk grids. It remains as one source of hypotheses
(`propose_sequence`). The fit separates three questions:

1. **Relation.** Layouts suggest most scales: a row's size, the greatest common divisor of the offsets, a divisor of the file's
   size, a sampling rate in an attribute, a round rate. Free fits come last and pay for their freedom.
2. **Selection.** Under a relation each row is covered by a read or not. All labels of a column are scored at once, and sets,
   thresholds, steps and orders are proposed from the rows that were skipped.
3. **Window.** Distances from anchors to the ends of their reads.

One score ranks everything: bits saved over guessing from the density of the reads, minus the bits that name the skipped
rows and the hypothesis. Exact reads lock in after 2 to 4 visits. A gzip dataset of which 60% of the chunks are read takes
30, since each chunk says little.

## What failed

| Mistake | Effect | Change | After |
|---|---|---|---|
| A free fit paid its cost once, and a threshold on the position itself earned the bonus for a group's first row | Unrelated reads: 140 forecasts, 56% unused (simulated) | The cost stays until new reads confirm it; the bar rises with each search | 0 forecasts |
| Rows in the page cache counted as skipped, and reads within the last read's blocks were hidden, which split visits | `np.memmap`: 300 to 455 misses, stall 4.7 to 6.6 s, with the model lost between units | Old visits excuse a row; the predictor sees every read | 149 misses, 2.9 s |
| The window under readahead was the 75th percentile | The same run: 159 misses | 95th percentile | 103 misses, but 20% unused; the 90th gives about 100 and 17% |
| Scoring ignored order | Two consecutive units passed for a set; "first 40 of each" wasted 33% (simulated) | An older visit's row may not come much later than a newer one's; the window is capped by the blocks used so far | 18 to 19% |
| The union of four processes' units scored best, then drifted | 104 misses (simulated) | A stream that follows one group keeps it; predicted streams are scored last | 33 |
| All cells of a volume were equally good evidence | With Zipf popularity the position jumped by hundreds of rows; 87 misses | Search from the last position, then weigh a cell by its rarity | 21, then 18 |
| A transferred model lost its window to an estimate from one read | 12 subjects: 16.5% misses (simulated) | Keep the window until better supported; look further into the next subject as the run grows | 5.5% |
| Replay of the run's own past was confirmed by popular chunks and, having priority, pinned the whole cache | `cell_cutouts` through the mount: stall 1.9 to 8.0 s, 27 to 32% unused | While an index explains a target, replay, transfer and region do not see its reads | 0.32 to 0.35 s, 15 to 17% |
| Each fit of a 2-million-row index projected 6 pages anew | 352 misses, stall 3.5 s | Cache each page's selected values, scan in steps, read ahead | 77 to 81, 1.1 s |
| Windows were not rounded to rows, and a TIFF's tags outnumbered its frames | Times into a TIFF movie: stall 3.3 s | Round to rows; set small reads aside | 0.34 to 0.39 s |
| One visit never paid for naming its group | Each change of unit under `mmap` cost 3 to 5 round trips: 1.23 s (simulated) | Under an established relation, a visit at a group's first row starts a forecast | 0.94 s |
| A box's estimate was unbiased, although a missing cell costs ten times an unused one | `cell_cutouts`, six runs: 1.29 s (simulated) | It stays near its upper bound | 0.76 s, for 3% more bytes |
| The previous row's value, meant for cumulative ends, won on three visits and was never questioned | Spikes are 13 KB apart, so windows were off by that much: 2.26 s through the mount, 1.64 simulated | It pays 8 bits | 0.68 s (simulated) |
| An early read of a chunk index node counted as reaching the row that names it | 18 rows of the next subject were skipped: `widefield_response` 0.19 s (simulated) | Small reads look only 4 extents ahead | 0.12 s |
| Strides, transferred offsets and extents kept running beside a forecast | `lfp_spectra.subject` 33% unused, `widefield_response.edited` 23% (simulated) | They are cancelled, and see no read that the forecast explains | 20% and 15% |
| A Zarr array counted as a possible index of itself | 18 MiB more in `ecog_band_power`, of which one instrumented run was killed at 256 MiB | It takes a second target; the process also ends at 16 MiB of headroom instead of 10 | No process in those runs |
| Forecasts were trusted whatever they had wasted | One channel after another from chunks of one channel each: every row's whole cross-section was forecast, and hid the reads from the other predictors: 8.7 s, 3.8 times the distinct bytes (simulated) | Forecasts are ignored while their unused blocks exceed the used ones | 4.2 s, 1.7 times; the order itself is still not modelled |

Starting the process with the run was not built: logs of three first runs show it ready about when the second visit arrives, and the
first fit (50 to 160 ms) takes longer than the rest of its start. A window quantile of 0.75 or 0.5 for page faults saves 2 to 5 points of waste,
and raises the stall of three runs from 1.2 s to 1.9 and 6.0 s (simulated).

The starvation by replay was first blamed on stale entries in the index plan. Fitting again whenever a matched read was
absent helped in some runs and stayed, but only printing every plan's pinned count showed the cause.

## With and without

On an earlier build. First runs of the benchmark's index-driven analyses, with and without the index predictor; the other predictors are on
in both. Measured over the emulated `wan` link (20 ms) on a 32-core AMD EPYC host, with 8 storage nodes, a 256 MiB cgroup,
an empty cache and no traces. Ranges are of 3 alternating runs. Unused prefetch is a share of the bytes fetched by
all predictors.

| Analysis | Interface | Resident | Unused | Stall s | Time s | Without: resident | Unused | Stall s | Time s |
|---|---|---|---|---|---|---|---|---|---|
| widefield_response | handles | 93–95% | 5% | 0.30–0.32 | 3.6–4.6 | 29–30% | 38–39% | 4.72–5.36 | 8.4–9.5 |
| widefield_response | mount | 98% | 2–3% | 0.27–0.32 | 4.3–4.9 | 48–51% | 36% | 4.24–4.34 | 8.6–9.2 |
| spike_waveforms | handles | 98% | 2% | 0.57–0.61 | 3.3–3.6 | 41% | 92–93% | 24.54–26.73 | 29.6–33.5 |
| spike_waveforms | mount | 99% | 16–17% | 0.94–1.03 | 4.2–4.4 | 84–85% | 93% | 14.25–14.43 | 21.9–22.4 |
| lfp_spectra | handles | 96% | 23–27% | 0.38–0.39 | 4.6–4.8 | 89% | 39% | 0.86–0.90 | 5.0–5.2 |
| lfp_spectra | mount | 96% | 21–22% | 0.38–0.39 | 4.2–5.1 | 90% | 38–39% | 0.66–1.25 | 5.1–5.5 |
| cell_tuning | handles | 99% | 2–4% | 0.27–0.34 | 2.4–2.9 | 95–96% | 79% | 0.53–0.67 | 3.5–3.6 |
| cell_tuning | mount | 99% | 2–4% | 0.30–0.36 | 2.4–3.0 | 95–97% | 79% | 0.60–1.37 | 3.5–4.5 |
| cell_cutouts | handles | 98% | 18–20% | 0.26–0.34 | 3.2–3.7 | 46% | 12–14% | 6.65–6.77 | 9.9–10.6 |
| cell_cutouts | mount | 98–99% | 15–17% | 0.32–0.35 | 4.6–5.5 | 48–51% | 22–27% | 7.11–7.81 | 11.8–12.9 |

The later changes above, together, measured through the mount on a busy machine, three alternating passes, stall seconds:

| Run | Before | After |
|---|---|---|
| `spike_waveforms.first` | 2.07, 0.95, 2.30 | 0.52, 0.56, 0.75 |
| `cell_cutouts.subject` | 0.71, 0.78, 0.80 | 0.52, 0.35, 0.35 |
| First runs of `widefield_response`, `lfp_spectra`, `cell_tuning` and `cell_cutouts` | 1.61, 1.38, 1.27 | 1.24, 1.36, 1.45: within the noise |

## Other data

Simulated, with the process's start fixed at 0.15 s and each batch at 10 ms.

The 39 workloads of `tests/support/index_workloads.py`, with this predictor alone: 94.4 to 99.8% resident, and at most
19.3% unused. They were used during development. On two further seeds, partway through it, one run wasted 27.5%
("first 40 of each"), and three hit a bug that transferred a model from a Zarr signal to its own index.

Recorded traces of real libraries. The NWB and NWB-Zarr files were rebuilt from their recorded layouts, and for NWB only the
reads of the signal were kept.

| Trace | Resident | Unused | Stall s | Without: resident | Unused | Stall s |
|---|---|---|---|---|---|---|
| memmap_waveforms, three variants | 95.5–96.9% | 17–22% | 0.20–0.23 | 5–9% | 89% | 4.4–7.2 |
| memmap_waveforms with readahead | 97.5% | 13% | 0.26 | 53% | 91% | 3.4 |
| nwb_lfp, three variants of 39 to 74 reads | 89.7–95.9% | 24–33% | 0.05–0.10 | 44–73% | 43–54% | 0.34–0.77 |
| si_waveforms | 96.1% | 28% | 1.8 | 89.8% | 45% | 4.9 |
| nwbzarr_lfp, which reads nearly every chunk | 94.5% | 0% | 0.9 | 94.5% | 0% | 0.9 |

## Open

- Most remaining waste is the region predictor's stream before the fit: 63% unused for sharded Zarr read by 4 threads, and 74%
  for an HDF5 dataset of 33,000 chunks, both at 99% resident.
- With 2 million spikes and 4 processes, that stream fetched 1.4 GB, and no useful forecast came before the run ended (91%
  resident, 82% unused). Without the other predictors the fit comes, but it takes turns between the processes: 90%, 20%.
- After a changed parameter, the wrong trace is trusted at first and delays the start of the process. Single runs were 92 to 99%
  resident with 6 to 43% unused.
