# Diff, export and verification

## Reading outside the agent

`ls` and `cat` read through the agent. It loads manifest pages a few at a time, fetches in one process (422 MB/s on
`wan` when this was decided) and records a trace of the copy. `diff`, `export` and `verify` instead fetch whole chunks,
64 pages at a time, and share the publisher's process pool. They first had a failover loop of their own, with timeouts
instead of hedging: a paused node cost one export 5 s. They now use the agent's fetcher ([release-review.md](release-review.md)).

## Diff

Both trees are expanded level by level, and pages that are on both frontiers are dropped. That is correct whatever the
trees' heights, since equal pages have equal items. If the heights differ, inner pages are read needlessly, but leaves
are not. Two changed chunks in 150,000 load at most 12 pages (`tests/unit/test_diff.py`).

A large file's digests are not in its entry, and an edit that keeps the size and time leaves the entry equal. Segments
are therefore compared first.

## Export

| Question | Choice | Rejected |
|---|---|---|
| Resuming | Hash what is on the disk | A progress file can disagree with the data after a crash. Size and time can match wrong content. |
| Conflicts | Compare everything before the first write | Stopping at the first conflict leaves a mixture of two versions. |
| Which files to skip | Those that the comparison found equal, one byte each | "Those that exist" would skip `a` after writing `A` on a case-insensitive file system. |

3 GiB on `wan`, where the link alone needs 5.4 s; three runs each, at a load average of 50:

| Processes | Batch | Chunks in flight in each | Seconds |
|---|---|---|---|
| **16** | **32 MiB** | **8** | 8.2, 8.5, 9.3 |
| 16 | 64 MiB | 4 | 7.9, 8.1, 8.1 |
| 8 | 64 MiB | 4 | 7.8, 7.9, 8.1 |
| 6 | 128 MiB | 8 | 7.8, 7.9, 8.8 |
| 4 | 128 MiB | 8 | 8.3, 8.5, 9.6 |
| 4 | 128 MiB | 16 | 8.3, 8.7, 9.5 |

The guess was that too many cold connections were the limit. The variants gain 10% at best, so the publisher's settings
stay. About 2 s is start-up. 11 GiB took 24.5, 25.9 and 27.4 s, 72 to 80% of the link, at a load average of up to 80.

## Verification on request

A worker that received corrupt bytes failed over and told nobody, so the replica stayed bad until the next scrub. Now
it asks the node to hash its own copy. Trusting the report would let any reader quarantine good replicas.

| Limit | Result |
|---|---|
| The scrub's 16 MiB/s | `pinch verify` of 20 TB on 16 nodes would take 41 hours. |
| A new rate setting | No value suits both a hard disk and NVMe. |
| **One request at a time, then a pause as long as it took** | Chosen. At most 32 requests wait, and further ones get 503. |

A worker reports on a separate connection, because a POST would move its pipelined connection off the node's fast path.

## Found by use

- SIGTERM was forwarded as SIGINT, which a shell's background job ignores, so such a publish could not be stopped.
- `pinch export NAME "$UNSET"` wrote into the working directory, and `pinch publish "$UNSET" NAME` published it.
- A publish in a 256 MiB cgroup was killed: with one process, it still ran three batches at a time.

## Case-insensitive destinations

Tried on exFAT through FUSE, since the test kernel has neither vfat nor casefolding. Versions with `a` and `A`, or `d/` and `D/`, failed with
status 1 and kept the marker of an unfinished export, with every option. An update that only changes the case of names failed once with "it appeared
during the export", and the next attempt gave an equal copy. No attempt exited with 0 on a wrong tree.
