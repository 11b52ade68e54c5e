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
| An abandoned request | TCP's counters: see below | Any early close: remfile closes a GET of the whole file to learn its size |
| An empty directory in a listing | A common prefix, and no key | A marker key: a script would count more keys than the local copy has files |
| `pinch serve` after a failure | The recovery of `pinch mount`, which replaces the agent while requests wait | 503: nothing would report it |

The manifest has the directory `a` before `a.txt`, and S3 has `a/` after it. A stack of pending directories corrects that, and a binary search
resumes a page. The listing uses only the manifest's logged methods, so a study's task records it.

## A client's timeout

The first rule failed a run if a client left during a wait of 1 s, and no identical request followed. Both parts were guesses, and Zarr 2 returned fill values with
status 0 after a timeout of 0.3 s, or before a separate read of the chunk. The rule also gave 69 to remfile's first request after a stall.

Linux sends RST for a socket that is closed with unread data. Otherwise it sends FIN, which acknowledges exactly the bytes that were read. `TCP_INFO` has both facts
when the connection ends, also after the gateway was stopped. The headers share a write with the first MiB, which is more than a client buffers to get the headers.

| The client has left | The run |
|---|---|
| Before the headers, or with everything read while more was due | Fails, unless a later request has the same `amz-sdk-invocation-id`. fsspec's HTTP retries have no such mark, so they fail it too |
| With unread data of a closed range | Fails |
| With unread data of a Zarr 2 chunk, which is a file below a requested `.zarray` or `.zmetadata` | Fails |
| With other unread data: remfile, fsspec's `exists`, `curl \| head` | Passes |

The stress test stops the agent or the gateway until about the end of Zarr 2's total timeout of 0.4 s, with chunks of 0.1 to 4 MB, on a loaded machine.

| Rule | Runs with fill values | Of those, with status 0 |
|---|---|---|
| 1 s, and no identical request | 13 | 13 |
| FIN or RST | 12 | 2: the data arrived between the timer and the close, which looks like `exists` |
| Also, every GET of a chunk must complete (chosen) | 157 | 0. But `LRUStoreCache` calls `exists` before each read, and got 69 with no fault |
| Instead, the last GET of a chunk must complete (6cdba50f, reverted) | 80 | 0. But a test paused an analysis in the first of two passes, and 4 of 4 runs had fill values and status 0 |

About 9,000 requests for only the headers, of files of 256 B to 10 MB on up to 40 threads, gave no 69. bugs/bug-F559-unread-data-fails-gateway-runs.md and bugs/bug-N23-cancellation-gives-69.md have the later exceptions.

Two timeouts leave the same packets as a success, so no server can record them: one that expires after the client's event loop has received the whole response, and one that
expires before the request is sent. Sending the headers at once was rejected: `exists` would then
differ from a timeout only by its duration. A redirect after each wait only moves the race to the second response.

## Names in a page of links

fsspec takes a link for a name without decoding it, so Zarr listed `trial%231` for `trial#1`, with status 0. No link can be right: fsspec also uses the name as a URL.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who gets encoded links | A client that sends `Accept: text/html`, or names itself curl, Wget or rclone | All but aiohttp: users give fsspec a browser's `User-Agent`. Links that fsspec's pattern misses: a later pattern would list both |
| What others get | The name itself, if decoding would not change it. That now includes `12:00`, `R&D` and `50%` | |
| The refusal | Status 200 with a truncated body, and 69 | An error status: under `pinch serve`, `exists` would be false for the directory |

Three faults are the clients'. rclone 1.60 omits the files of a top-level directory with a colon, and wget saves `a%20b` as `a b`, both also from `http.server`.
Zarr 2 cannot open an array named `x[1]` through `{s3}`, and raises; fsspec probably takes the key for a pattern.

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

### The account

Reruns with the cluster on loopback, a 128 MiB budget, and 5 shared cores at a load of 65 to 80. Medians of five, so differences of 20% are noise. The floor is the same
`pinch run`, whose client reads a local copy from nginx. Wall time is a multiple of the mount's.

| Reader | Mount, s | `{http}` | Its floor | `{s3}` | Its floor | Client's CPU s: mount, HTTP, S3 | Gateway's CPU s: HTTP, S3 |
|---|---|---|---|---|---|---|---|
| h5py without a cache, 10 slices | 0.89 | 1.10 | 1.16 | 2.10 | 2.18 | 0.24, 0.42, 0.79 | 0.18, 0.19 |
| The same, 1,000 slices | 0.81 | 2.28 | 1.52 | 4.54 | 4.43 | 0.27, 0.98, 2.66 | 0.54, 0.60 |
| zarr, 2 slices | 0.60 | 1.43 | 1.35 | 2.25 | 2.37 | 0.32, 0.52, 0.76 | 0.15, 0.17 |
| zarr, 250 slices | 1.01 | 1.45 | 1.27 | 2.68 | 2.52 | 0.68, 0.95, 1.94 | 0.31, 0.38 |

The mount's first row was 0.38 and 0.61 s in two other passes, which gave 1.9 for `{http}`. The target of 1.3 is missed. The largest part is the client's own library: aiohttp costs it 0.2 s to
import and 0.5 ms a request, and botocore 0.5 s and 2 ms. So the floor misses the target too, in six of eight cases. The gateway's part is 0.15 s at its start, beside the analysis's own imports, and 0.3 ms a request.

| Change | The gateway's cost before | After |
|---|---|---|
| A cache of recent paths and formatted dates | 330 µs for a hit of 4 KiB, 390 µs for 128 kB | 280 µs, 310 µs |
| Retaining 8 MiB of freed buffers. The earlier trial missed that glibc trims the heap after each larger response | 0.41 s for zarr's 250 slices | 0.30 s |
| A first piece of 1 MiB in every response (not kept) | 66 MiB with 100 concurrent ranges | 94 to 108 MiB |
| Only where the client may leave early | 35 to 44 MiB with 100 concurrent whole files | 41 to 53 MiB |

## Buckets

The import already listed flat, read with `If-Match`, and gave up on an expired token. It still lists twice, since the second listing is what finds an object that changed after it was read.

`export` and `verify` share the selection, the exclusions, a chunk's comparison and the refusals with a directory, and the client and its retries with the import.
S3 has neither rename nor lock. So removals precede uploads, the directory's marker shows an unfinished export, and a last listing must have exactly the expected ETags.
MinIO lists nothing below a prefix that is also an object. An export then overwrote the hidden objects without `--delete`, and blamed another writer, so it now refuses such a prefix first.
An ETag says nothing reliable about content, so both commands read every object of the right size.

## Not tried, in order

1. DuckDB's own `httpfs`. Its wheel lacks the extension, and DuckDB refuses conda-forge's build as unsigned. The test reads through s3fs.
2. A protocol class on httptools in place of aiohttp's server, for the start and the cost of a hit.
3. A stream for each client process, so that predictors see a pool's readers apart.
4. Signatures, so that a presigned URL grants one object.
5. A bucket's listing in the import's spool, and the resumption of a multipart upload.
