# The gateway, and buckets

## The problem

Without `/dev/fuse`, only handles worked, and an unmodified analysis has none. Many libraries read `http://` or `s3://`. They also hide
errors: zarr takes 404 for a chunk of fill values, and zarr 2 does the same with any `OSError`, a timeout included.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where it runs | A process that the launcher forks before admission. The launcher binds the socket, so connections wait during aiohttp's import | In the agent: every run's event loop would share its cost. In the launcher: it waits in `sigwaitinfo` |
| Whether such a run mounts | Only if the command or an option needs the mount | If FUSE happens to work: one command would have two meanings |
| Other users | The secret, and in a run the UID of the client's socket (`sock_diag`) | The secret alone: the expanded `{http}` is in `/proc/PID/cmdline` |
| S3's signatures | The access key is the secret | Verifying them adds nothing on loopback or under TLS, except for presigned URLs |
| An error after the headers | RST | FIN: `http.client`'s `read(n)` then returns a short body without an error |
| An abandoned request | It fails the run if one wait lasts 1 s, also beyond the client's departure. An identical request takes over one such record | Any early close: remfile closes a GET of the whole file to learn its size |
| A stopped gateway | `tcpi_last_data_recv` gives the time that a request has spent in the kernel | The handler's own clock starts too late |
| An empty directory in a listing | A common prefix, and no key | A marker key: a script would count more keys than the local copy has files |
| `pinch serve` after a failure | The recovery of `pinch mount`, which replaces the agent while requests wait | 503: nothing would report it |

The manifest has the directory `a` before `a.txt`, and S3 has `a/` after it. A stack of pending directories corrects that, and a binary search
resumes a page. The listing uses only the manifest's logged methods, so a study's task records it.

A later, separate read of the same range counts as the repetition of an abandoned request. HTTP has no fact that tells them apart.

## Figures

Reruns over the emulated `wan` link, with a 128 MiB budget and 1.7 GiB on 6 nodes. Seconds: the median of three, and the worst. The machine's load
was 40 to 80 on 32 cores, so only the ratios mean much. The last column is the floor: the HTTP client against nginx with a local copy, and no Pinch.

| Reader | Mount | `{http}` | `{s3}` | nginx |
|---|---|---|---|---|
| `curl` or `cat` into `cksum`, one chunk of 2 MB | 0.56, 0.69 | 0.60, 0.76: 1.06× | | 0.02 |
| The same, 1 GB | 3.61, 4.07 | 3.80, 3.85: 1.05× | | 1.21 |
| zarr, 2 slices | 1.31, 1.58 | 1.70, 1.83: 1.29× | 2.21, 2.30: 1.68× | 1.18 |
| zarr, 250 slices | 9.30, 9.38 | 9.85, 11.30: 1.06× | 12.43, 13.25: 1.34× | 8.43 |
| h5py on fsspec without a cache, 10 slices | 0.82, 0.89 | 1.17, 1.25: 1.43× | 1.85, 2.03: 2.27× | 0.81 |
| The same, 1,000 slices | 4.32, 4.32 | 8.41, 8.53: 1.95× | 13.12, 13.28: 3.04× | 6.78 |

The target of 1.3× is met over HTTP by curl and zarr. h5py misses it, and so does every S3 reader. No gateway rerun stalled longer than the mount's, so the
difference is CPU time. h5py's sequential requests take 1.57× against nginx too. No S3 server was timed as a floor.

| Change | The gateway's cost before | After |
|---|---|---|
| No CA certificates at aiohttp's import | 290 to 340 ms of CPU at the start | 170 to 220 ms |
| The client's UID once for each connection | 510 to 580 µs for a hit of 4 KiB | 390 to 450 µs |
| Pieces of 256 KiB above 16 requests | 105 to 190 MiB with 100 concurrent downloads (loopback) | 61 to 75 MiB (`wan`) |
| Always 256 KiB (not kept) | 1.4 to 1.5 s for those | 2.5 to 3.4 s |
| Retaining freed buffers; one write for headers and body (not kept) | | Within the noise |

The profile of a hit is flat. An idle gateway has 21 MiB of its own.

## Buckets

The import already listed flat, read with `If-Match`, and gave up on an expired token. It still lists twice, since the second listing is what finds an object that changed after it was read.

`export` and `verify` share the selection, the exclusions, a chunk's comparison and the refusals with a directory, and the client and its retries with the import.
S3 has neither rename nor lock. So removals precede uploads, the directory's marker shows an unfinished export, and a last listing must have exactly the expected ETags.
An ETag says nothing reliable about content, so both commands read every object of the right size.

## Not tried, in order

1. DuckDB's own `httpfs`. Its wheel lacks the extension, and DuckDB refuses conda-forge's build as unsigned. The test reads through s3fs.
2. A protocol class on httptools in place of aiohttp's server, for the start and the cost of a hit.
3. A stream for each client process, so that predictors see a pool's readers apart.
4. Signatures, so that a presigned URL grants one object.
5. A bucket's listing in the import's spool, and the resumption of a multipart upload.
