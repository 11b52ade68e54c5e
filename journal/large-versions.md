# Versions of 5 million chunks

All figures are from one 32-vCPU machine at a load average of 25 to 85. [docs/datasets.md](../docs/datasets.md) has the
current tables.

## The publisher

**Problem.** It held every file, piece, manifest item and page in Python objects: 527 MiB for 500,000 files of 3 kB, and
1.5 GiB for 500,000 inline files of 1 kB. Five million files would need 5 to 16 GB.

| Option | Result |
|---|---|
| Packed arrays in memory | Not built. Paths and inline data still grow with the tree. |
| Scan breadth first, which is the manifest's order, and keep nothing | Not built. A bad path would be found hours into an upload, and the confirmation needs the chunk list again. |
| **Temporary SQLite tables, and a manifest builder that streams** | Chosen. SQLite does the external sorts and removes the file even after SIGKILL. |

Batches are read in manifest order and their results are consumed in that order, so the builder holds one page for each
level. It gives the same digests: publishing a tree that the earlier code had published creates no new version.

| 500,000 files of 3 kB, unchanged, two runs each | Main process's CPU | Peak |
|---|---|---|
| In memory | 18.4, 16.0 s | 527 MiB |
| Spooled | 22.4, 23.1 s | 187 MiB |
| And msgspec structs instead of named tuples between processes | 18.4, 18.2 s | 178 MiB |

The structs also took an export of 500,000 inline files from 29 to 21 CPU seconds. The main process is the limit for
small files, at about 30 µs each; the profile is flat (two scans, one insert, validation).

## Hundreds of storage nodes

- An upload process reached 424 MiB with 16 nodes and 657 MiB with 200, against the 150 MiB that the help text claimed.
  Each TLS connection keeps a buffer as large as its largest write, which was 8 MiB. Sending bodies in parts of 256 KiB
  gives 258 MiB with 16 nodes and 328 MiB with 400.
- Idle connections of transfer processes close after 5 s instead of 60. With 150 nodes and 3 GiB this changed neither
  time nor memory beyond the noise (14.9 s and 321 MiB against 14.6 s and 319 MiB). It stays as the bound for long
  uploads to 2,048 nodes, which were not measured.
- A command has one connection to each node, 418 descriptors with 400 nodes, so it raises its soft limit.
- A publish to 400 nodes took 38 s for 4 GiB, 38% of the link; 3 GiB to 150 nodes took 15 to 17.5 s, 61 to 72%. Fewer
  processes did not help at 150 nodes (15.5 s with 8, 17.3 s with 4). The cause at 400 was not found. Nearly every write
  there is on a new connection, and the nodes shared the busy machine.

## Garbage collection

The live set was a Python set of digests, and each of 16 nodes' inventories arrived whole; by estimate, 2 GB for 5
million chunks. The set is now a sorted array of 8-byte prefixes. A collision can only keep garbage. Inventories come in
pages, which the node cuts: slices chosen by the collector would be too many with 1,000 nodes, and it cannot know the
amount of garbage in advance.

A metadata replica peaked at 331 to 365 MiB during a collection, from the buffers of 8 MiB batches of pages. With
batches of 1 MiB for the collector and 2 MiB for a replica's own copies, it peaks at 186 MiB. The two were not measured
apart.

## Launch

Nothing needed a change: the worst of 10 launches on 5 million chunks was 0.87 s in a first series, and 0.59 s in a
second one on later code.
