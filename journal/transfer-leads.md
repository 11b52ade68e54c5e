# The leads and fuzzers of transfers

## Leads

| Lead | Result |
|---|---|
| A HEAD with `Content-Length: 0` | A bug: [F104](bugs/bug-F104-http-import-trusts-head-length.md) |
| Whole-second timestamps during a publish | Two bugs: [F105](bugs/bug-F105-whole-second-timestamps.md), [F180](bugs/bug-F180-whole-second-check-misses-mixed-tree.md) |
| `export --overwrite` and the last copy of a lost chunk | Two bugs: [F101](bugs/bug-F101-export-removes-last-copy.md), [F234](bugs/bug-F234-export-replaces-last-copy.md) |
| An export that resumes after a failed `fsync` | A bug: [F102](bugs/bug-F102-export-resumes-unsynced-data.md) |
| `filecache::` URLs | Refused: [F44](bugs/bug-F44-import-details.md), `test_caching_url_is_refused` |
| Resuming an HTTP import after a rewrite that keeps the time | A bug: [F103](bugs/bug-F103-http-import-resumes-stale-digests.md) |
| Case-insensitive destinations | [No wrong tree on exFAT](export-and-verify.md#case-insensitive-destinations) |

## Fuzzers

`tests/fuzz/fuzz_transfers.py` compares Pinch with a model. `save` renames paths and renames them back, excludes random paths, and then each that a refusal names. `export` publishes such renames with
exclusions, deletes versions, and exports versions, directories and files to one copy. The testers' fuzzers of saves and derivations have no exclusions, and were run unchanged.

| Fuzzer | At ae638d2 | At c3b9ce7 |
|---|---|---|
| `fuzz_transfers.py save 0 COUNT` | 70 saves, 54 with exclusions | 40 saves, 33 with exclusions |
| `fuzz_transfers.py export 0 COUNT` | 28 seeds: 327 exports, 140 refusals | 8 seeds: 84 exports, 50 refusals |
| The testers' saves | 34 equal, 6 refused | 18 equal, 2 refused |
| The testers' derivations | 15 versions, one dataset begun by 820a07a | 7 versions |

At a8f31f1, from seed 100, they ran 30 saves (20 with exclusions), 44 exports and 29 refusals, 17 equal and 3 refused saves, and 6 derived versions.

None found a violation. The export's model checks no refusal for being needed, and a run of 200 s did not find F314 at f88f234, so that bug rests on its own tests.

The testers' load of appends and exports under kills and pauses once reported that four exports of version 14 differed from its model. The model is wrong. It credits a change to the version that the command
prints, but the rerun of a publish that was killed after its commit creates no version, and prints the latest one. The versions in between then have the change, and the model lacks it.

Three further runs kept every acknowledgement, and exported every version afresh. In the last, a full pipe held some publishes at their output until they were killed.

| Run | Versions | Committed as, and printed by the rerun | Mismatches with that model | Exports that differ from a fresh one |
|---|---|---|---|---|
| 120 s | 62 | 6 and 7, 37 and 38 | 0 | 0 of 80 |
| 120 s | 61 | 6 and 7, 17 and 18, 40 and 41 | 0 | 0 of 79 |
| 80 s, held publishes | 40 | 18 and 33, 38 and 39 | 39, all in versions 20 to 32 | 0 of 67 |

In each run, every version applied exactly the next change of one writer, and every printed version had its change. The records of the run that first reported a mismatch were not kept.

Any tester, reviewer or developer that this file credits was a model.
