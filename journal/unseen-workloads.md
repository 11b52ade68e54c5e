# Workloads outside the mix

Fifty short analyses read 4.8 GiB of generated files through the mount, over the emulated `wan` link (20 ms), with 8
storage nodes, a 128 MiB budget and a 512 MiB cgroup. They use Neo, MNE, h5py, Zarr 2 and 3, dask, xarray, nibabel,
pyarrow, SQLite, tarfile, npz, tifffile, PyAV, joblib, multiprocessing, grep and xargs. Every run that finished
printed the local copy's checksum.

Each figure is one run on a busy machine (load 20 to 85 on 32 cores), often beside another run on the same link and
with traces of other programs present. Wall times meant little, so the tables give stall seconds. Every rerun of a
complete trace stalled less than 0.8 s; half of the analyses had no rerun.

## First runs that changed

| Analysis | Before | After | Simulated before | After | Change |
|---|---|---|---|---|---|
| Neo on `CSC1.ncs` to `CSC32.ncs` | over 23 | 2.2 | | | End of a cycle of names |
| 2,000 files with hashed names, in listing order | 8.1 | 0.2 | 7.2 | 0.06 | `listing` by family |
| The same with 4 threads | 2.5 | 0.06 | 2.0 | 0.12 | `listing` by family |
| `grep -r` | 4.6 | 0.6 | 2.3 | 0.24 | `listing` by family |
| A third of a sorted listing | over 13 | 1.1 | 23.4 | 0.10 | `subset` |
| A random part of Zarr 2 chunk files | 2.8 | 0.7 | 1.8 | 0.26 | `subset`, `grid` |
| Zarr 2, a box for each time block | 3.0 | 0.3 | 7.0 | 0.09 | `grid` |
| Zarr 2, time series of random regions | 3.2 | 1.7, 3.3 | 13.0 | 2.5 | `grid` |
| Zarr 2, a dask reduction | 9.7 | 3.4, 4.1 | 9.1 | 4.0 | `grid` |
| 1,000 files that `labels.csv` names | over 19 | 1.2, 7.5 | | | `table` |
| 1,000 shuffled files that fit the cache | | | 32.3 | 2.4 | `collection` |
| Two shuffled epochs of 3,000 files, 230 MB | not finished | 59 | 195 | 74, then 45 | `collection`, then read lengths by family |

The simulator serializes threads, and had 128 MiB of memory tier.

- **The cycle.** The next name of a loop follows numbers if it can, and otherwise the listing. For unpadded numbers that
  gave CSC9, CSC10 ... CSC32, CSC4 ... CSC9 without end, and up to 3 s of agent CPU for each miss.
- **Families.** Masking digits gives each hashed name its own kind. A family is the top directory, depth and suffix.
- **`subset`** fetches skipped files too: 3.3 times the bytes when a third is read. That is above the target for bytes
  without a trace, and is limited to 32 blocks for each file read.
- **`collection`** starts after 32 files in random order, and holds at most 8 times the blocks read. A sample of 40 of
  3,000 files starts no plan. Three shuffled epochs in `benchmarks.patterns` go from 10.7 to 3.3 s, and from 1.08 to 1.44
  times the bytes; shuffled batches from 30.4 to 3.1 s with the same bytes. The two epochs above fetched 816 MB for 460 MB read.
- `listing`, `subset`, `grid` and `collection` changed the total of `benchmarks.simulate` from 62.5 to 62.3 s.

Two options failed. Requiring long steps in both directions missed tables that cycle through classes. Shortening
the history of `collection` at each predicted read did not keep it from fetching 1,300 blocks beside `grid`; a limit on
the predicted share did.

## First runs that still stalled

[passes.md](passes.md) continues with all but the first.

| Analysis | Stall s | Cause |
|---|---|---|
| Shuffled files that exceed the cache | 59 | No order to predict. The rerun stalls 0.7 s |
| One channel at a time of a sharded Zarr 3 array | 9 | `stream` and `fill` fetch 6 times the bytes read |
| Epochs of each channel, in HDF5 chunks of one channel | 8 | `index` is late, and suppresses `stream` |
| One slice at a time of a NIfTI series | 4 to 7 | Each pass of the stride enters new blocks |
| Thousands of small HDF5 groups | 3 to 4 | Scattered object headers |
| Time series of single voxels of a mapped NIfTI file | 2 to 6 | `stream` fetches 3 times the bytes read |
| Zarr 2 regions with another seed | 8 | The wrong trace: 437 MB fetched for 126 MB read |

The table-driven run that stalled 7.5 s had only 14 misses, two of which took over 2 s, and the trace of a shuffled
reader of the same files. The cause is unconfirmed. A profile of a similar run spent 45% of its time in
`find_analogue`, which listed a directory for each absent path, and now keeps an index of it.

Small reads cost time without any stall: a SQLite scan makes 55,699 reads of 4 KiB, and took 6.8 s against 2.1 s.

The slow run of the table's files was reproduced in the simulator: with a shuffled reader's trace in the cluster, `transfer` built a
template for file after file, and the run took 8.4 s of CPU. It now leaves alone the files that a proven plan names: 2.6 s.
