# Lookahead from the analysis's memory

At 585ef15, first runs of real libraries took 2.5 times the local time, and up to 10.6. Nine tenths of the loss were stalls, in
programs that compute their order. File-side inference cannot find a shuffle. Dry runs and hooks in the analysis are excluded by the
design. So the order is read from memory. journal/memory-access.md covers access to it.

All figures here are single runs over the emulated `wan` link on a loaded machine, so they are stall seconds, not wall times.

## Finding the sequence

| Option | Search time, for a process of 90 to 140 MB | |
| --- | --- | --- |
| Scan all memory for each item type, then runs of pointers, then strided columns | 0.5 + 2.3 + 2.8 s | A loop of 500 reads is half over by then |
| Find the headers of NumPy arrays, lists and tuples, and test the first 4,096 elements of each | 0.27 s; 0.5 s with strings | Chosen. Headers also give the length, the stride and the sibling columns |
| Raw scan at unit stride | 0.2 s | Kept as the second pass, for tensors and other languages |

Guessing the scale from row sizes needs a decoder for each format. The ratio of consecutive differences needs none.

In a large process, only the segments that an object points to are searched first, because a loop that has just begun is near the
start of its array.

## What each change gained

| Change | Workload | Stall before | After |
| --- | --- | --- | --- |
| Lookahead itself | most loops of `benchmarks.computed_orders` | 10.6 | 0.2 to 0.5 |
| Lookahead itself | `mne_epochs` | 18.7 | 6.6 |
| A distant match must be confirmed by the next step; the starts of containers are kept between misses (measured together) | `torch_hdf5` | 22.4 | 4.9 |
| Decode attributes of objects | `path_objects` | 4.0 | 0.45 |
| Group reads at fixed distances into one step | `channels` | 3.3 | 0.3 |
| Offset tables, stop columns, unordered selections, and less evidence for a recurring distance (measured together) | `h5py_nuclei`; `nwb_units`; `xarray_widefield` | 54.6; 5.9; 5.5 | 3.7; 2.1; 0.95 |
| A match of one step counts less after many unexplained steps | `torch_hdf5`, at a load of 50 to 60 | 10.9 (other runs: 1.5 and 5.7) | 1.8 |

Failed searches took 6.1 CPU seconds in the 14 s of the loop `unpredictable`. With the share halved after 1.5 s instead of 3, and
falling with the fourth power instead of the second, they take 3.5.

## Wrong guesses

- A permutation has a value for every step, also for the steps of the next epoch. A cursor that accepted any match kept following the
  old permutation, and no search started.
- Steps to the adjacent chunk were counted as strong evidence, so any ascending array matched.
- An unrelated list that began with 0, 1, 2, 3 matched as an index into the real array, and the cursor then followed that list.
  Consecutive keys now count as evidence of the table alone.
- Interpolating positions between the blocks of a compressed file avoids some misses, but 84% of its bytes go unused, and the
  stall varies from 1.8 to 5 s.

## The first figure of the independent suite

At 4e78f9d, before anyone who worked on prediction had read it. Seconds, local / Pinch. The later rows of the table above were
tuned on it.

| Workload | First run | Rerun | New subject |
| --- | --- | --- | --- |
| `h5py_nuclei` | 3.97 / 65.75 | 3.87 / 5.91 | 6.16 / 67.85 |
| `nibabel_fmri` | 9.87 / 14.94 | 9.62 / 15.84 | 9.85 / 19.60 |
| `numpy_lfp` | 9.34 / 11.87 | 9.71 / 12.30 | 12.02 / 13.94 |
| `nwb_units` | 9.22 / 16.53 | 6.07 / 8.02 | 5.71 / 15.04 |
| `pillow_behavior` | 8.27 / 13.46 | 9.80 / 19.49 | 11.20 / 16.73 |
| `tifffile_histology` | 11.10 / 13.01 | 11.11 / 9.13 | 10.58 / 13.43 |
| `xarray_widefield` | 6.86 / 12.99 | 7.24 / 8.52 | 7.97 / 9.99 |
| `zarr_axons` | 12.25 / 10.94 | 7.42 / 8.33 | 8.12 / 19.64 |

That is 2.36 times local for first runs and new subjects, and 1.35 for reruns.
