# Inline files and the fetch limit

**Problem.** Format 1 keeps a file of up to 2 KiB in its entry, and pages were outside `--max-fetch`. A run with `--max-fetch 1%`
transferred all of 20,000 such files and reported 0.00%. Listing them transferred them too.

| Option | Why not |
| --- | --- |
| One chunk for each file | A 64 KiB slot, a request and two synced files for 100 bytes. Not built |
| Packs that are ordinary chunks, read through the block cache | Block keys, traces and every predictor assume that a block belongs to one file. Each entry needs the pack's digest, and `diff` one for the file too. Pages must count anyway, for format 1. Not built |
| Separate items at the end of the manifest | Chosen. Replication, repair, backup and garbage collection handle them as pages |

Packs remain the way to give these files the whole cache. Pages get a fortieth of the memory tier.

**The limit.** A page that a reader requests counts as read, and any page as fetched. A version's size omits its manifest, and
format 1 does not record the manifest's size, so 100% had to become "no limit". The first 64 KiB of pages are exempt. Otherwise a
run with 50% of a small version would stall at its first `stat`, and so would one that reads exactly half of a large one.

Reaching the limit used to stop all prefetch. It now stops only that of blocks that were never fetched: two scans of 192 MiB with
`--max-fetch 100%` have 29 misses.

## Speed

Seconds, measured over the emulated 20 ms link on a loaded machine: 3 alternating runs, 64 MiB budget unless stated.

| Workload | 0.1.0 | Format 2 |
| --- | --- | --- |
| List 10,000 files of 2,000 bytes through the mount | 7.1 to 7.4, 21.8 MB | 0.27 to 0.30, 0.4 MB |
| Read them in order through the mount | 10.0 to 11.0 | 4.9 to 7.0 |
| The same with handles | 7.0 to 7.4 | 1.8 to 2.4 |
| The same with a 16 MiB budget | 24.2 to 25.0 | 6.4 to 6.6 |
| 200 of them in random order | 4.7 to 4.9, 15.6 MB | 5.1 to 5.3, 8.5 MB |
| The same with a 1 GiB budget | 0.4 to 1.2 | 0.7 to 1.1 |
| Read 20,000 files of 100 bytes in order, with handles | 1.0 to 1.1 | 0.7 to 0.8 |
| 200 of them in random order | 1.8 to 1.9 | 3.5 to 3.6 |
| One `zarr.json` in each of 200 directories | 0.18 to 0.20 | 0.13 to 0.19 |

The gain in order comes from the readahead, which was 2 pages for any request and is now up to 16 for a sequential one. The loss
in random order comes from the second copy of each key, and from entries and data sharing a 1.6 MB cache.

- Readahead of 2 pages at random misses transferred 18.8 MB instead of 8.6 for the 200 files, and took 5.6 s instead of 5.3. It now uses only free space.
- Limiting the data to half of the cache took the 100-byte files from 3.8 to 3.5 s, less than expected.
- Data is preloaded at the first read of an inline file, which costs that read a round trip. With a quarter of the cache for it,
  the 1 GiB case took 2.5 s. It now gets what the preload of the entries has left.
