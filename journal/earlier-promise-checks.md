# Earlier checks of the promises

These are of earlier commits. [The latest check](promise-check.md) has the current list of promises.

The tests were written with the code and share its assumptions. `checker/` was written from the requirements and the documents
alone, and committed (506cd23) before its author read any source. The source was read afterwards, for the mutants and the
fuzzer. `checker/README.md` describes the load, the faults and the checks.

## What is promised

| Source | Promise | Checked by |
| --- | --- | --- |
| Requirement 1 | An acknowledged version survives the loss of any one node | durability; an audit with each node stopped; an empty disk right after a publish; power loss |
| Guarantees 1 | A killed publish is complete or invisible; a retry makes no duplicate; concurrent publishers get distinct numbers | version numbers |
| Guarantees 1 | Empty, rolled-back and corrupted disks recover with no operator, also after a total outage | availability |
| Guarantees 1 | Collection removes nothing that a version, a run or a publish needs; nodes drain under load | durability, availability |
| Reference | A reference without a version is the latest; numbers are never reused | durability, version numbers |
| Requirement 2 | Every byte matches the pinned version, from a server or from the disk tier; no run mixes versions | content, for every read of every run |
| Requirement 3 | The output equals the local copy's, or the run exits 69 and names the chunk, even if errors are swallowed | content, failure reporting |
| Guarantees 3 | Sizes, modes, times and sorted listings are kept; a read is short only in a failed run | content |
| Guarantees 3 | Runs survive any single fault, and a running job needs no metadata replica | availability |
| Guarantees 3 | A dead agent or mount server fails the run; a killed launcher leaves nothing | failure reporting, cleanup |
| Requirement 4 | The cache never exceeds its budget | budget, from allocated blocks |
| Requirement 4 | Reads stall at `--max-fetch`, and every run states the share fetched | fetch limit |
| Scale | No run fails or gets a wrong byte because of a dead, paused or corrupt peer or cache; `PINCH_SHARING` is obeyed | content, availability, sharing, under herds |
| Scale, Guarantees 3 | Live traces and the admission queue affect speed only | content and availability under herds. The queue is never full at this size |
| Workers | A shared agent's runs keep to one budget; its cache is verified again; one run's death affects no other; its own death gives 69 | budget, content, availability, failure reporting, cleanup |
| Mount | Writes give what they give on a local copy, continue in a later run, survive a killed launcher, and never change the version | overlay, content |
| Datasets | An export equals the source, also when resumed; `diff` and `verify` report exactly the differences | copies |
| Datasets | A tag names one version, moves only with `--force`, and keeps its version from deletion | tags |
| Operations | A revoked token is refused once `revoke` returns, through replica faults and a restore | revocation |
| Runbooks | A restore brings back the backup's versions whole, and reuses no number | durability, version numbers |
| Guarantees 3, Mount | Under `pinch mount` a read is right or waits, through a stop, an unmount, and the death of the command, the agent or the server | sessions, content, budget, cleanup |
| Guarantees 3, Mount | A process that outlives a run reads the same bytes; after status 69 or the launcher's death it is killed | sessions, content, cleanup |
| Guarantees 3, Libraries | Without a launcher, a worker's failure sets the script's status, or the worker waits | sessions, content, budget, cleanup |
| Guarantees 4 | No predictor exceeds the budget, or prefetches beyond `--max-fetch` plus 30 MiB | budget; fetch limit, from the report's counts |
| Scale | No run fails or gets a wrong byte because of a proxy or a relay | content and availability, on 104 nodes with distant workers; `checker monitor` shows the proxies' load |
| Guarantees 4 | Only mapped pages are in the page cache; a mapping's reads stall at `--max-fetch` too | budget, from `cachestat` after a scan; fetch limit, in whole blocks |
| Operations | Replicas shrink etcd's database near its quota, and clear its alarm | Not by the checker |
| Guarantees | A full disk is an error; scrubbing; adding a node under load; status 74; a running job's revocation; a token's expiry | Not by the checker |
| Guarantees 2, 3, Libraries | A second version in one run is an error; fsspec, the Zarr store, real libraries and linked files; notebooks and dask; `fsync` under the mount | Not by the checker |
| Guarantees 4, Workers | Status 75 for a budget that the machine cannot give, or beyond `--max-runs`; signal forwarding; Slurm | Not by the checker |
| Access, Scale | Missing tokens, tokens for another dataset, peers' tickets; refusals under overload; the relay of small reads | Not by the checker |
| Datasets, Runbooks | A source that changes during a publish, or holds credentials, is refused; moving a replica; rotating keys | Not by the checker |
| Runbooks | Nothing fails or is lost in a rolling upgrade, while the old release's datasets are appended to, tagged and deleted | `checker upgrade` |
| Guarantees 1 | A refused request never takes effect later; one damaged disk, or one from before a restore, never wins | durability, tags and version numbers, with `--metadata-faults` |

## Can it fail?

Each mutant is a copy of the source outside the repository. The first three ran CI's 5-fault scenario.

| Mutation | Result |
| --- | --- |
| `agent/transfer.py`: both digest comparisons always pass | 3 content violations: mount, `mmap` and handles got flipped bytes and exited 0 |
| `publisher/uploader.py`: `_apply_to_owners` takes only a group's first owner | 16 durability violations and 1 failed run |
| `agent/agent.py`: `divide_budget` gets 1 GiB whatever was asked | 65 budget violations, 31 of them from allocated blocks (16 MB against 4 MiB) |
| `agent/disk.py`: blocks from the disk tier are not rehashed | Wrong bytes caught in 6 of 6 runs with a damaged disk tier |

In a 25-fault run of the single-replica mutant, only 6 runs failed, presumably because repair soon made the second
copy. Only a fault that follows an acknowledgment closely can show it.

## Results

Each cluster below ran on one machine, with TLS, two or three clusters to an 8-core virtual machine. Node faults include
outages. Client faults are killed publishers, launchers, agents and mount servers, and damaged disk tiers.

| Build | Clusters | Node faults | Client faults | Violations (numbers of the next table) |
| --- | --- | --- | --- | --- |
| 506cd23 | 24 | 354 | 865 | 1, 2, 3, 4, 5 |
| fb6d96a | 27 | 641 | 1,502 | 1, 2, 3 |
| 8c860dc, 3 and 8 storage nodes | 18 | 347 | 837 | 1 |
| 4d54bd7 | 27 | 935 | 2,193 | 9, once |
| 3b36f95 | 22 | 355 | 784 | 9, once |

After the last fix (9cfa800), one more 300 s run on one machine, with the seed that had shown number 9, found no violation.

No run received a wrong byte or mixed versions, no acknowledged version was lost, and no cache exceeded its budget.

On real machines (4d54bd7; 3 replicas and 6 storage nodes, one to a 2-core virtual machine, TLS, 3 client machines), the
load ran through 5 power losses (one storage node, one replica, all storage nodes, all replicas, everything), 5 partitions,
5 clock steps, and a destroyed and replaced replica and storage node. Of 682 acknowledged publishes none was lost, and all
333 audit reads, with each of the 9 nodes killed in turn, were whole. The only violations were number 8. No build without
`fsync` was run through the power losses, so their sensitivity is unmeasured.

| | Finding | Outcome |
| --- | --- | --- |
| 1 | One flipped bit in `identity.json` or `member.json` kept a node from starting | Checksums |
| 2 | A mount read is short when a later piece of it fails | The kernel's behavior, now a stated limit. The check accepts only a correct prefix in a failed run |
| 3 | The mount server made its own admission request; when that failed, the analysis saw an empty directory | Fixed |
| 4 | A publisher killed between ending its registration and printing made a duplicate on retry | Fixed, also after `gc --force`. That case was first made a stated limit and excused in the checker; the strict check is back, and a 120 s run with the same seed is clean |
| 5 | Cached blocks are read beyond `--max-fetch` | The bound, limit plus budget, is stated and checked |
| 6 | About 30 queued publishes of one dataset saturated all replicas for minutes; 48 of 562 failed | A lock for each dataset; then 0 of 210 failed |
| 7 | An analysis that ended before the mount server attached failed, once in 626 | Fixed |
| 8 | A replica 400 days slow issued expired capabilities, which failed 7 runs. A storage node 40 days fast failed all 73 publishes | Stated as a limit: clocks must be within 30 days |
| 9 | Damaged garbage with no other copy stays quarantined, even after `pinch gc --force`, so the cluster never becomes healthy | Fixed: garbage collection lists quarantined files too |
| 10 | Running jobs never returned to a node that had been declared dead | They poll the map |

atheris ran for 120 s on each parser (`tests/fuzz/fuzz_parsers.py`): 2.6 million manifests, 8.7 million trace segments,
26 million request bodies and 0.3 million connections, in at most 78 MB. It found a negative file size in a trace. Bodies are
parsed in C, where it sees no coverage; boundary values sent to a live cluster found an identifier with a trailing newline.

## The second check

It added the last eight promises above. Its author wrote none of the product, and read the source of the new features only after
writing their checks. All runs were on one busy 32-vCPU machine.

| Build | Seed | Setup | Node faults | Client faults | Runs | GB from peers, caches, the shared cache | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6cd1764 | 21 | 4 nodes, loopback, 40 s | 6 | 72 | 308 | 0.8, 0.004, 0.5 | None |
| 756a6e5 | 31 | 8 nodes, TLS, 300 s | 49 | 347 | 1,171 | 1.6, 1.7, 3.8 | None |
| 1490083 | 32 | 6 nodes, TLS, 300 s | 41 | 321 | 1,122 | 1.9, 2.4, 3.8 | 11, once |
| 9c70a52 | 41 to 43 | 3 `load` processes on an existing cluster, 90 s | 4 | 186 | 498 | 1.0, 2.1, 2.7 | 11, twice |
| dd146f0 | 33 | 4 nodes, TLS, 300 s | 48 | 305 | 1,070 | 1.8, 0.6, 3.7 | None |
| 0114d1f | 32 | 4 nodes, TLS, 75 s | 16 | 89 | 402 | 0.5, 0.1, 1.2 | None |
| 8280212 | 34 | 4 nodes, TLS, 55 s | 12 | 49 | 212 | 0.5, 0.0, 0.5 | None |
| 50fa404 | 35 | 8 nodes, TLS, 240 s | 44 | 257 | 1,085 | 1.4, 0.6, 2.3 | None |
| 226e756 | 36 | 5 nodes, TLS, 200 s | 32 | 205 | 834 | 1.3, 0.3, 2.4 | None |

No run received a wrong byte, no acknowledged version was lost, and no cache exceeded its budget. Number 11 came from the checker. The
others came from trying each limit and warning in the documents with default settings.

| | Finding | Outcome |
| --- | --- | --- |
| 11 | `O_TRUNC` on an empty file leaves its modification time, unlike a local copy | Fixed in dae1fef. Two of the failing seeds were repeated, and pass |
| 12 | When `pinch mount` ends (a signal, or the death of its agent or shared agent), a Zarr reader gets fill values for 40 of 40 chunks and exits 0 | Fixed in dae1fef: 0 of 40 in all five cases. docs/mount.md lists the cases that remain |
| 13 | So does a background process that outlives the analysis, in a run that exits 0 | Fixed in dae1fef, and repeated |
| 14 | A publish acknowledges a torn file while another process writes it through `np.memmap` | Fixed in 98a1596: refused in 3 of 3 trials |
| 15 | Without `pinch run`, a `multiprocessing` worker that alone imports `pinch` and catches the error leaves status 0, and nothing names the chunk | Since d9d3f5b the worker prints the chunk. The status is still 0, a stated limit. A caught `AdmissionError` prints nothing |
| 16 | h5py reads a virtual dataset as zeros through a handle, with status 0, as it does through any file object | Fixed in 963d193: the read raises |
| 17 | If the mount server dies just after a patched file is deleted, each later run that reads or deletes it exits 74 | Fixed in dae1fef, and repeated |

Tried without a finding: 4,000 mixed reads and writes through a mapping and a descriptor of one file, under a 2 kHz timer signal, on direct
and buffered mounts; a running job's revocation (status 69 about 14 s later); a command's arguments in the cluster's files; the modes of the
backup, token files, run history and output directory. A symbolic link that leaves the source tree publishes its target, as designed.

### The two relaxed checks

- **Short reads (2).** The relaxation is sound. The kernel splits a read, and returns the bytes that it has if a later piece fails; the requirements
  say only that such a run must fail and name the chunk. But the check accepted a short read at any time in a run that failed later. It now
  also requires that no read succeeds afterwards, unless threads or the page cache can explain it.
- **`--max-fetch` (5).** That relaxation excused a defect. The check is strict again, but its one workload was mostly refused at admission,
  so runs with new commands and random limits were added. Of 80 such runs, 20 of them threaded, none passed its limit; with the guard on
  cache hits removed, 11 did.

### Mutants

The first eleven ran for 25 to 40 s with only the client concerned.

| Mutation | Violations |
| --- | --- |
| Neither a peer nor its reader verifies a block | 9 content |
| A caching node reverses its chunks, and readers do not verify them | 25 content |
| `PINCH_SHARING` is ignored | 30 sharing |
| The shared cache does not compare seals | 16 content |
| The shared agent's disk tier takes the whole budget | 1 budget |
| Truncation keeps inherited ranges | 4 overlay |
| Deletions are not saved | 3 overlay |
| A local piece is compared by length only | 6 copies |
| `diff` calls every change `metadata` | 2 copies |
| A tag moves without `--force`; it does not move with it | 4 tags; 5 tags |
| `revoke --user` has no effect | 3 revocation |
| A restore reuses version numbers | 5 durability, 1 version numbers |
| The rewritten publisher stores one replica (5-fault scenario) | 28 durability, 1 availability |
| The rewritten collector marks only one version (5-fault scenario) | 10 durability, 1 availability |

Four mutants escaped at first, and the workload was strengthened. A peer that was corrupted once was never asked again, so it is now corrupted
continuously. Herds of 12 got 4 MB from caches, which start at about 16 readers, so those herds have 36, and a run must be long enough to
include one. Random writes never extended a truncated file of the version. One run with `--max-fetch` was too few.

The checker had three errors of its own. It counted deleted output files, which are outside the budget, as cache. It dropped the end record of a corrupted peer, which
then seemed incomplete if it finished before it was killed. And it ran `restore` before any
replica listened, when every command fails at once by design.

## The third check: real machines, after the last fixes

One run of e451658, installed as a package, with TLS, hot chunks and all predictors on. Its author wrote neither the product nor the
checker. Comparing the list of promises with the requirements and the documents added its last four rows.

The 14 virtual machines were 3 replicas (4 cores each), 6 storage nodes (2 cores) and 5 workers (8 cores). `benchmarks.cluster.nodes` started
the nodes, on file systems that drop unsynced writes at a power loss. Four workers ran the default `checker load` for 780 s, with seeds 79
to 82, mostly at 80 to 99% of their CPU. The fifth (seed 83) ran only herds, and polled the cluster's health.

| Fault | Count | Detail |
| --- | --- | --- |
| Power loss of a storage node | 2 | For 3 s, and for 20 s, which exceeds the failure timeout |
| Power loss of a replica | 4 | For 6 s; each replica, once as the leader |
| Partition of a storage node | 3 | 15 to 18 s: two-way, outbound only, inbound only |
| Partition of a replica | 3 | 12 to 14 s: the leader two-way, the leader inbound, a follower outbound |
| Partition between workers | 1 | Three sides for 58 s. All 230 herd runs within it that the checker did not kill succeeded |
| Storage machine destroyed and replaced | 1 | Healthy 44 s after the empty node started |
| Power loss of all storage nodes; of all replicas; of all 9 nodes | 1; 1; 2 | Restarted after 5 s, and healthy 19; 14; 18 and 24 s after the loss. The only declared outages |
| Power loss of the fifth worker | 1 | During a herd of 12 |

Between 2 and 9 publishes were in progress at each power loss of nodes. The cluster was healthy before each fault. Clients had 2,838 faults
of their own.

**The merged history has no violation.** It holds 1,183 acknowledged versions, and 10,202 runs with 3.5 million operations. Runs got 37.6 GB
from peers, 43.4 GB from caching nodes and 24.7 GB from shared agents' caches. Every predictor but `listing` had blocks used. All 868 audit runs were
whole: 124 versions with the cluster healthy, and with each storage node powered off in turn. The first three of those rounds also had one replica
off, each in turn. `pinch verify` then passed on the same versions. No node logged a traceback.

The runs that exited with status 69 were examined, since the checks excuse them:

| Runs | Cause |
| --- | --- |
| 926 | The checker killed an agent or mount server |
| 411 | `--max-fetch` |
| 96 | Not admitted during an outage |
| 5 | A `--stall-timeout` of 1.5 s during an outage |
| 3 | The version was deleted with `--force` and collected during the run |
| 1 | A `--stall-timeout` of 1.5 s with no fault in force. Only one replica had been tried, so no hedge was sent in that time. The cause is not established; the hedge's delay grows with measured latency, and the worker was saturated |

Not covered by this run: a private run's disk tier (no `--memory-cgroup`), damaged or rolled-back disks, a restore, and a worker cut off from
the cluster. Reports do not say whether a peer was on another machine. The sensitivity of the power losses is still unmeasured.

### Review of the checker's three corrections

| Correction | Verdict |
| --- | --- |
| Deleted output files are not cache (18c5b1c) | As strict. Only paths under the output directory and the mount point are excluded, and only in overlay runs. Their caches are still seen: the median sample was 83% of the budget, and the largest 89% |
| A corrupted peer keeps its `end` record (f3c7045) | As strict. It also keeps `error` records, so status 0 after an error or without an end is still a violation |
| Wait for a listening replica before `restore` (54f7ea2) | As strict. The restore has one attempt, and its failure is a violation. The runbook does not say that the command fails at once until a replica listens |

## The fourth check

Its author wrote none of the product and none of the earlier checker. Comparing the list of promises with the documents added four
clients: `mounts`, `background`, `scripts` and `patterns`. The third check had used no block from `listing`, and its versions were too
small for the new predictors or for the bound on prefetch.

| | Finding | Outcome |
| --- | --- | --- |
| 18 | After its agent's death, `pinch mount` kept the old memory tier mapped beside the new one: 12.0 MB with a budget of 8 MiB | Fixed in 8448631 |
| 19 | A reader that was reading when its run ended stalled forever at `--max-fetch 100%`. Its next agent continued the run's count, in which a block that is read again counts twice | Fixed in 8448631: it gets its own count, and a limit that covers the version never stalls |
| 20 | If `pinch run` is killed, descendants are found by `PINCH_AGENT`, so one with a cleared environment survives. Found by reading, not run | Stated as a limit. The run has no status 0 |

The first 60 s with the new clients found 18 and 19. The same seed passes after the fix, and each has a test that fails without it.

| Build | Seed | Setup, on one busy machine | Node faults | Client faults | Violations |
| --- | --- | --- | --- | --- | --- |
| 77abba8 | 101 | The earlier clients, 4 nodes, TLS, disk tiers, 150 s | 19 | 159 | None |
| 7ad5125 | 102 | The new clients, 60 s | 10 | 23 | 18 twice, 19 once |
| 479c78b | 103 | All clients, 6 nodes, TLS, disk tiers, 240 s | 16 | 252 | None |
| 479c78b | 104 | The new clients, 240 s | 22 | 106 | None |
| 95adf4b | 105 | All clients, 4 nodes, TLS, disk tiers, 240 s | 20 | 296 | None |
| 54d93ed | 106 | `patterns`, 60 s | 7 | 4 | None |
| 8a5c463 | 107 | All clients, 3 nodes, TLS, disk tiers, 130 s | 10 | 214 | None |

### On real machines, after the last fixes

One run of 7b561e3 for 1,200 s, with TLS, hot chunks, disk tiers and all predictors on. The 16 virtual machines were 3 replicas (4 cores each),
6 storage nodes (2 cores), and 7 with 8 cores. Five of those ran the default `checker load` with `--memory-cgroup` and seeds 409 to 413, at 82 to
100% of their CPU; two of the five were 20 ms from the rest. The sixth ran only herds, and the seventh polled the cluster's health.

| Fault | Count | Detail |
| --- | --- | --- |
| Power loss of a storage node | 4 | For 3 s or 20 s |
| Power loss of a replica | 4 | For 6 s; twice the leader |
| Partition of a storage node | 3 | 15 to 18 s: two-way, outbound only, inbound only |
| Partition of a replica | 4 | 12 to 14 s: two-way and one-way, each on the leader and on a follower |
| A storage node paused; one with 10% loss, 100 ms of delay and 50 IOPS | 1; 1 | 8 s; 20 s |
| Partition between workers | 1 | Three sides for 42 s |
| Machine destroyed and replaced: a storage node; a replica | 1; 1 | Healthy 44 s; 9 s after the empty node started |
| Power loss of all storage nodes; of all replicas; of all 9 nodes | 1; 1; 2 | Healthy 19; 17; 34 and 28 s after the loss. Declared outages |
| A worker cut off from everything | 1 | 26 s. A declared outage for that worker only |
| Power loss of the sixth worker | 1 | 2 s into a herd |

The cluster was healthy before each of these 26 faults, and clients had 6,550 of their own. **No violation came from the product.** The
histories hold 1,739 acknowledged versions, 19,027 runs, 1,595 sessions and 7.1 million operations. Runs got 76.9 GB from peers, 83.3 GB
from caching nodes and 40.1 GB from shared caches, and 678 had a private disk tier. All 1,078 audit runs were whole: with the cluster
healthy, and with each storage node powered off in turn, the first three together with a replica. The nodes' logs hold no traceback; those of
the two destroyed machines were lost. Each host's history got all checks, and the merged one those of versions, tags and revocation.

The first evaluation reported three violations, which were errors of the new `sessions` check. In each, one worker of a script was not
admitted during a declared outage, the other was admitted after it, and the script exited with 69 or 75, as documented. The check had excused
an outage only if nothing was read. It now also excuses a script with such a status, that message, and a worker that never opened the version.
The same histories were then evaluated again, with no violation.

| Runs with status 69 | Cause |
| --- | --- |
| 1,480 | The checker killed a process of the run |
| 938 | `--max-fetch` |
| 78 | Not admitted during an outage |
| 17 | A `--stall-timeout` of 1.5 s during an outage |
| 9 | The version was deleted with `--force` during the run |

None failed without such a cause, as one had in the third check. Not covered by this run: damaged or rolled-back disks and a restore, which
the runs on one machine had; and the `collection` predictor, which prefetched only in seed 107.

### Mutants of the new paths

Each ran for 60 or 100 s with only the client concerned.

| Mutation | Violations |
| --- | --- |
| A prepared reply is used for any file and offset | 1 content |
| A fault's pending piece is used for any file | 3 content |
| Prefetched blocks are not withheld beyond `--max-fetch` | 1 fetch limit |
| `pinch mount` starts no guard process | 1 sessions, 1 cleanup |
| A failed run leaves its descendants running | 2 cleanup |
| A worker raises an error that nothing records | 1 sessions |
| The exit handler keeps the script's status | 7 sessions |

Two escaped at first. The pending piece needs concurrent faults on several files, and a Python thread holds the GIL during a fault, so
the pattern `forked` was added. The other run had not drawn its fault in 60 s.

### Does a power loss show a missing `fsync`?

Four clusters of 77abba8 ran side by side on real machines, each with 3 replicas, 3 storage nodes and one worker, and the same seed. In
125 s of load, one storage node lost power, then one replica, then all six nodes. An audit followed. Each is one trial.

| Build | Acknowledged versions | Violations | What the check saw |
| --- | --- | --- | --- |
| Unchanged | 45 | None | 20 of 20 versions whole |
| Chunks and manifest pages are not synced | 47 | 18 | 11 of 22 versions not whole |
| etcd runs with `--unsafe-no-fsync` | 37 | 34, before the load had ended | No quorum 8 minutes later: etcd panicked on its log |
| Nothing is synced | 44 | 48 | Every dataset was gone |

The loss of all nodes at once is the sensitive fault: in each mutant, the violations that were examined followed it. One node's loss is
repaired from its peer. The last row counted as failed runs and not as lost versions, since a listing of an absent dataset was skipped;
it is now a durability violation. These machines keep creates and renames after any `fsync`, so a missing sync of a directory cannot show.

### Review of the tests that changed since 679d802

| Test | Verdict |
| --- | --- |
| `test_cache_refuses_damaged_copies_and_reports_them` | Weaker: its last assertion, the repair, was removed after it failed. It was racy, since the test restores a file from outside and the other replica learns of that only at a miss. It is back, after one read of each replica |
| `test_silence_fails_at_the_timeout` | Weaker: the case of a single silent replica was replaced. Both cases are there now |
| `test_packages_import_only_lower_layers` | Weaker: `exit_hook` was exempt. Its one upward import is now named |
| `test_scans_get_large_windows` | Weaker: 500 faults became 2,000 for all three scans. Two have 500 again; the backward scan takes 1,572 by design |
| `test_windows_shrink_when_the_reader_turns_to_single_values` | 4.1 became 8.1 pages with the aligned window of 32 KiB. It bounds speed, and stays |
| `test_hdf5_links.py`, and the worker that prints a failure (deleted) | Their replacements are stricter: status 2 or a wait, where status 0 was accepted |
| `test_reads_block_after_the_server_dies` | Stricter: reads block after the command's exit too, where `ENOTCONN` was accepted |
| `test_private_key_is_not_exposed` | The check of the mode left with a helper that only tests used. `test_runbooks.py` checks the real files |
| `test_index_process.py` | Its table was rotated after a failure under overload. Stricter: only inference can fetch the awaited block, and the assertions are the same |
| `test_daemon_keeps_only_the_mount_path_in_use` | Stricter: the mount path is refused while the daemon runs, and the earlier assertions follow its exit |
| The tests that list or kill a mount's processes | As strict: they now allow for the guard process |
| The others | Added assertions or cases, or changed signatures |

## The fifth check

Its author wrote none of the product. It covers the changes since 7b561e3: proxies, lookahead over queued requests, the tree of relays,
new predictors, and two changes to the mount that it caused to be removed. The checker gained five patterns (scans in small reads by one
process or several, and hinted and strided windows of a mapping), herds of one command, and `checker monitor`.

| | Finding | Found by | Outcome |
| --- | --- | --- | --- |
| 21 | With predicted windows filled, a mapping's reader passed `--max-fetch` by up to 0.9 MB, and the report omitted those bytes | Reading, then 6 of 24 `hinted` runs | Fixed in 1b63add: 0 of 24 |
| 22 | Text files were served through the page cache, with a bound of 8 MiB outside the budget. A scan left 49 MiB there, and eight scans 89 MiB. With a fix and a share of 6 MiB in the budget, eight still left up to 12.5 MiB | Reading, then `mincore` | The feature was removed in 411f4af |
| 23 | The mount deadlocked. Before it answered a fault, the server read the page table of another process, which held its mmap lock inside `mmap` and waited for the faulting page. The cleanup of other runs on that host then blocked on the process's `environ` | A rehearsal on real machines: 2 sessions hung, and 31 runs and sessions left processes or mounts. Kernel stacks of a reproducer confirmed the cause | The filling was removed in c6fd7c8 |
| 24 | The mount server crashed when it examined a fault after the reply, and the file's node no longer existed | The same rehearsal: 2 overlay runs with status 69 | The same removal |

The check of the fetch limit would have missed most of 21: it counted a block only up to the last byte read in it. It now counts whole blocks.
Reading the code had found neither 23 nor 24, and neither had three runs on one machine or 36 runs of mapped reads under writes, truncation
and renames. Both came only on distant workers, in a rehearsal of 130 s that was meant to test the scripts. The pattern `remapped`
follows the reproducer of 23. It was added after the run below, passes on c6fd7c8 on one machine, and was not run on a build with the deadlock.

| Build | Seed | Setup | Node faults | Violations |
| --- | --- | --- | --- | --- |
| 9e80106, ac107f3 | 601, 611 | One machine, 52 nodes, TLS, 100 and 110 s, with the distance threshold of proxies set to 0 | 6 each | None |
| 2e99f2b | 602 | One machine, 4 nodes, TLS, disk tiers, 150 s, with rolled-back disks and a restore | 11 | None |
| 02b9fe6 | 712 to 720 | The machines below, 130 s | 3 | 23 and 24 |

### On real machines, after the last fixes

One run of c6fd7c8 for 900 s, with TLS, hot chunks, disk tiers and all predictors on. The 21 virtual machines were 3 replicas, 8 storage
machines with 13 nodes each, and a monitor (4 cores each), and 9 workers (8 cores), five of them 20 ms from the rest. The workers ran the
default `checker load` with `--memory-cgroup` and seeds 812 to 820. A storage machine is one failure domain, and its loss excused nothing.

| Fault | Count | Detail |
| --- | --- | --- |
| Power loss of a storage machine; of a replica | 2; 2 | For 3 to 18 s; once the leader |
| Partition of a storage machine | 3 | 15 s: from everything; from the other storage machines only; towards the distant workers only |
| Partition of the leader | 2 | 12 s: two-way and one-way |
| A storage machine paused; one with 10% loss, 100 ms of delay and 50 IOPS | 1; 1 | 8 s; 18 s |
| Four nodes of one machine killed; paused | 4; 2 | 4 to 7 s |
| One node's disk emptied; its files flipped, truncated or misdirected | 2; 5 | |
| Partition between workers | 1 | Three sides for 25 s |
| Machine destroyed and replaced: storage; the leader | 1; 1 | Healthy 69; 86 s after the loss |
| Power loss of all storage machines; of all replicas; of both, a second apart | 1; 1; 2 | Healthy 18; 26; 38 and 35 s after the loss. Declared outages |

The cluster was healthy before each of these 31 faults, and clients had 7,216 of their own. **There was no violation.** The histories hold
1,732 acknowledged versions, 21,371 runs, 1,767 sessions and 7.8 million operations. By `pinch_read_forwarded_bytes_total`, proxies sent
93 GB, of which 52 GB between a fault's start and the recovery, and some in each of the 31. Runs got 63 GB from peers, 92 GB from caching
nodes and 45 GB from shared caches, and 834 had a private disk tier. No predictor raised an exception, and `collection` too had blocks used.

All 981 audit runs were whole: with the cluster healthy, and twice with a storage machine and a replica powered off. `pinch verify` passed on
all 311 versions. Each host's history got all checks, and the merged one those of versions, tags and revocation. The nodes' logs hold no
traceback; those of the two destroyed machines were lost. A replica discarded its trace store after 3 of the 11 power losses of one.

| Runs with status 69 | Cause |
| --- | --- |
| 1,769 | The checker killed a process of the run |
| 1,244 | `--max-fetch` |
| 209 | Not admitted during an outage |
| 28 | A `--stall-timeout` of 1.5 s during an outage |
| 1 | The version was deleted with `--force` during the run |

Not covered on this commit: rolled-back disks, a restore, a worker that is cut off or loses power, etcd's quota, and audits without the other
six storage machines. Reports do not separate the bytes of relays from those of other caches. No mutant of the proxies was run.

### Review of the tests that changed since 7b561e3

| Test | Verdict |
| --- | --- |
| `test_another_node_caches_a_hot_chunk_for_authorized_readers` | Weaker: any first answer was accepted. It must now be 425 or the right bytes, since a cache waits for its fill |
| `test_a_zarr_array_is_not_its_own_index` | Weaker: the sharded case was replaced. It is back, and asserts that `index` prefetches nothing, since inference now starts for shards by design |
| The partition proxy of `store_cluster.py` | As strict: it drops the same connections, which it now identifies by certificate |
| `test_store_contract.py`, with a timeout of 120 s; the Hypothesis profile | As strict: no fault is injected, and the assertions and the number of examples are the same |
| `conftest.py` replaces inherited ignored signals with handlers | As strict: children get the default actions, as from a terminal |
| `test_hot_chunks.py` | As strict: a fixed relay group, the new group size, and a changed signature |
| `test_small_reads_of_a_crowd_are_relayed` | Stricter: a crowd of another command must cause no relaying |
| The others | Added tests or moved helpers. The tests of the two removed features left with them |

## The sixth check

One run of 422bcc8 on one machine, with fetch processes and appends: `python -m checker run DIRECTORY --seed 901 --seconds 200 --isolate
--memory-cgroup CGROUP --disk-faults also --storage-nodes 5 --machines 3`. It had 9 node faults (a metadata outage, a restore, three of damaged
files, and two unmounted, one hung and one failed disk), 2,132 runs, 179 successful publishes and 916,960 operations. No partition was drawn.
No byte was wrong, no version was lost, no budget was exceeded, and all 206 audit runs were whole.

| | Finding | Outcome |
| --- | --- | --- |
| 25 | Without a mount namespace, a run that followed a stored path into another run's mount could swallow a failed read and exit 0 | 40b70c0: it is refused and exits 69. A `--mount-path` keeps this limit |
| 26 | Three runs lost their agent or mount server and exited 69, which gave 8 violations. The kernel logged OOM kills in the checker's 96 MiB cgroup, which is lifted only after the analysis starts. All three had `PINCH_FETCH_PROCESSES=2` | The checker's [low limit](#the-check-of-the-last-fixes) exposed [a bug](bugs/bug-K13-fetch-processes-cause-memory-kills.md) |

Not covered: real machines, power loss, partitions, and every later commit, including the cache tier, cache nodes and 40b70c0.

| Test changed between 20ad9d5 and 422bcc8 | Verdict |
| --- | --- |
| `test_secrets_stay_in_the_process_and_the_analysis_is_left_alone` | It gained an aligned secret and lost the unaligned one. It now has both |
| `test_daemon_keeps_only_the_mount_path_in_use` | As strict: it exempts only the marker mapping of one byte |
| `test_predictors.py` | The same workloads and thresholds. A case that ran one predictor alone now runs its whole mechanism |
| The others | Added cases, renamed functions or moved helpers |

## Losing a node under 200 readers

Real machines, TLS: 3 replicas and 6 storage nodes on 2-core virtual machines, and 200 mount readers on 11 8-core ones. The
network is tunnelled through the machines' cores, and their speeds differ by up to a factor of 2. Each reader reads and checks
a random 256 KiB record of a 2 GiB file about every 0.25 s, 210 MB/s in all, with a 32 MiB budget that starts empty. A twelfth
machine starts 2 runs and 2 small publishes a second.

```sh
python benchmarks/cluster/node_loss.py publish
python benchmarks/cluster/node_loss.py read --readers 18 --seconds 285 > read.jsonl    # each worker
python benchmarks/cluster/node_loss.py probe --seconds 165 > probe.jsonl
python benchmarks/cluster/node_loss.py monitor --interface eth0 --seconds 320 > monitor.jsonl    # each storage machine
python benchmarks/cluster/node_loss.py report */*.jsonl --window 12 --fault-times TIME...
```

Percentiles are over the readers. Added stall is a reader's total read time in the 12 or 13 s around the fault, less its mean
before; its p99 is 0.05 to 0.23 s when no storage node fails. Of four trials, the first three are on 26f25c8 and the last on
3b36f95. No reader failed.

| Fault | Added stall, p99 (s) | Longest read, p99 (s) | Target |
| --- | --- | --- | --- |
| Storage node killed | 0.258, 0.258, 0.112, 0.208 | 0.137, 0.253, 0.053, 0.099 | 0.25 s: narrowly missed in two trials |
| Storage node partitioned | 0.58, 0.62, 0.49, 0.57 | 0.37, 0.34, 0.31, 0.31 | 1 s: met |

In the last kill, each survivor went from 35 to 42 MB/s, which is its share, with a one-second peak of 82 MB/s once repair
began. In most other trials a node that had just returned was not yet in the readers' map (finding 10). Publishes wait for
the 10 s failure timeout: up to 11.3 s in a sample of the last trials, and 14 to 27 s or more before finding 6 was fixed.

Repeated later with 16 storage nodes (13 for the second row) that also held 80 GB to repair, 200 readers and no probe, three
kills each. The longest reads took 0.26 s with or without a fault: a lost last packet, which waited for the hedge at 0.25 s.

| Hedge after a silence of | Added stall, p99 (s) | Longest read, p99 (s) | Failed readers |
| --- | --- | --- | --- |
| 0.25 s | 0.109, 0.248, 0.294 | 0.053, 0.260, 0.262 | 0 |
| 0.1 s, the default | 0.243, 0.106, 0.159 | 0.086, 0.061, 0.108 | 0 |

Repeated on 7b561e3, on the fourth check's cluster: 6 storage nodes, 200 readers on 8 machines, no probe, and a window of 12 s. No reader
failed. With 25 readers on a machine instead of 18, the measure's noise alone exceeds the target for a kill; the longest read barely changes.

| Fault | Added stall, p99 (s) | Longest read, p99 (s) | The same before the fault | Target |
| --- | --- | --- | --- | --- |
| None | 0.30 | 0.066 | 0.073 | |
| Storage node killed | 0.34, 0.29, 0.46 | 0.072, 0.072, 0.138 | 0.066, 0.075, 0.124 | 0.25 s: missed |
| Storage node partitioned | 0.46, 0.45, 0.71 | 0.174, 0.172, 0.231 | 0.079, 0.072, 0.129 | 1 s: met |

| Replica lost (3b36f95) | Longest new run (s) | Longest publish (s) | Readers' longest read, p99 (s) |
| --- | --- | --- | --- |
| None, median | 0.29 to 0.34 | 0.69 to 0.81 | |
| Leader killed | 1.35 | 1.96 | 0.050 |
| Leader stopped | 1.21 | 2.01 | 0.067 |
| Each of the three partitioned | 1.06, 1.14, 1.11 | 1.82, 1.05, 2.01 | 0.035, 0.029, 0.054 |

None of 330 runs and 330 publishes failed, and the pause is at most 1.3 s against a target of 3 s.

## Mistakes

- The first checker stopped at finding 1, after about 8 faults a cluster. It now records the violation, replaces the disk
  and goes on.
- The first benchmark sent all its publishes to one dataset. That found number 6, and voided its metadata figures.
- Damage that a node has not noticed makes the next node's fault a double fault, so the checker undoes it.
- The disk-tier mutant first seemed to escape. Its edit kept the file's size and fell in the second in which the copy was
  compiled, so Python ran the stale bytecode. With that file deleted it was caught.

## After the fix of the quarantine (fddedaf)

That change came after the check on real machines, and was checked only on one machine, by its author:
`python -m checker run DIRECTORY --seed 18 --seconds 180 --isolate`.

The first run, beside the whole test suite, reported 27,353,600 bytes allocated under a budget of 6 MiB. That is exactly the usual 5,206,016
plus a deleted output file of 11,071,960 bytes, once through the mount and once in the output directory. The sampler learned which paths to
exclude only after a sample, and now asks during it. A third party found the new rule as strict. The second run had 323 faults, 2,040
commands and no violation.

A review left two rare ways in which an intact replacement can still be quarantined, which starts a repair: the damaged file's inode is
reused between its read and the comparison, or `open` itself fails with EIO. Keeping the file open until the comparison would close the first.

## The check of the last fixes

These runs followed the fixes that `bug-*.md` record, with [stricter rules](weakened-tests.md). All ran on one machine with 32 cores, at a load
average of 15 to 135 from other work. Each row is one run.

### Corrections of the checker

| | Error | Correction |
| --- | --- | --- |
| 26 | It lifted a run's limit of 96 MiB only once it had seen the analysis start. A trial on an unreleased build delayed that by 1.5 s, and had OOM kills in 10 of 12 runs with fetch processes, and in none at 256 MiB | The launcher joins the cgroup before it starts, and the analysis's first act raises the limit. It is now 256 MiB instead of none, and an OOM kill is a violation |
| 30 | With `PINCH_SHARING=peers` in a large cluster, the cache tier's bytes counted as an excluded source | Those runs have no cache tier. The rule is unchanged |
| 32 | A deleted output file counted against the budget once its mount was detached | Files on the mount's device are excluded. The prefixes end with a slash, so that the deleted mount point does not exclude its disk |
| | Another run's mount on the same default path counted as a leftover | It counts only without a server |
| | The `overlay` client ended its round if a launcher was killed after the analysis's end | It continues in a new directory |

Findings 30 and 32 are from checks of that build, and were not reproduced here.

### Faults under load

ALL stands for `--isolate --memory-cgroup CGROUP --disk-faults also --storage-nodes 4 --machines 3 --publishers 1`. Every run ends with a restore.

| Build | `python -m checker run DIRECTORY` | Node faults | Client faults | Operations | Violations |
| --- | --- | --- | --- | --- | --- |
| df924cd | `--seed 12 --seconds 200 --longest-fault 8 ALL --readers 2 --recording-mib 4 --herd-size 6 --herd-period 60` | 8 | 457 | 349,015 | None, after [a correction of the new `verify` rule](weakened-tests.md) |
| d45b694 | `--seed 13 --seconds 600 --longest-fault 12 ALL --metadata-faults also --readers 1 --recording-mib 3 --clients exports tags appends commands overlay` | 49, every kind for each role | 270 | 271,435 | None |
| ffdf1d5 | `--seed 14 --seconds 100 --longest-fault 8 ALL --metadata-faults also --readers 2 --recording-mib 4 --herd-size 6 --herd-period 60` | 9 | 224 | 203,731 | None |
| 820a07a | `--pinch OLD --seed 3 --faults 8 --longest-fault 8 --storage-nodes 3 --readers 1 --publishers 1 --recording-mib 2 --metadata-faults only --clients tags` | 10 | 11 | 29,470 | 4 |

`--metadata-faults` adds a paused etcd, a restart of all nodes with one replica's files damaged, and one with a disk from before the restore.
The last row shows that it can fail: on the release, the disk from before the restore won, so an acknowledged version vanished and a deleted one
returned (F3). Its four pauses and four damaged disks did not hit F1 or F2, which need an exact moment or byte; `tests/faults/` has both.
The same faults passed on d2912ee, with `--readers 2 --recording-mib 5 --budgets-mib 4 6` and no further client.

### Rolling upgrades

`python -m checker upgrade DIRECTORY --old-pinch OLD --seconds 45 --storage-nodes 3 --readers 1 --publishers 1 --recording-mib 2`, and:

| From | To | Options | Publishes; deletions; tags of the load | Audit runs | Violations |
| --- | --- | --- | --- | --- | --- |
| 585ef15 | e8426a1 | `--seed 21 --clients tags tokens` | 27; 19; 57 | 44 | None |
| 820a07a | d2912ee | `--seed 22 --clients tags tokens appends deletions exports` | 30; 22; 67 | 44 | None, after that correction |
| 585ef15 | ffdf1d5 | `--seed 23 --isolate --clients tags tokens` | 28; 20; 59 | 48 | None |
| 820a07a | ffdf1d5 | `--seed 24 --isolate --clients tags tokens appends deletions exports` | 28; 21; 63 | 36 | None |

Each run also completed the workflow on one dataset of the old build: 8 moves of its tag, deletions and collections by the new build, of which
the first met only old nodes, and an append. 585ef15 has no `--base`, so the old build publishes the whole grown tree.

Not covered: real machines, power loss, more than 4 storage nodes, and a fault during an upgrade.

After a second replica began to confirm each transaction, and appends to hash in full, their author ran three more, with no violation. All had
`--storage-nodes 3 --readers 1 --publishers 1 --recording-mib 2`.

| `python -m checker` | Node faults |
| --- | --- |
| `upgrade --seed 31 --seconds 30 --clients tags tokens appends deletions`, from 820a07a | 6 nodes upgraded |
| `upgrade --seed 33 --seconds 15 --clients tags tokens`, from 585ef15 | 6 nodes upgraded |
| `run --seed 32 --faults 4 --longest-fault 6 --metadata-faults only --clients tags appends` | 2 paused etcd members, 2 damaged disks, a restore, and a disk from before it |

### Records by testers who wrote none of the code

Each used a load script and a checker of its own, on one machine. None showed wrong bytes, a reused version number, or a lost version beyond what a restore may undo.

| Build | Load | Faults | Checked |
| --- | --- | --- | --- |
| 820a07a | Seed 101, 1,980 s | 91, one at a time: partitions, kills, pauses, empty and old disks | 575 appends, 268 publishes, 91,992 reads |
| 820a07a | Seed 202, 700 s | 12 restores, each with a partition | 192 appends, 11,153 reads. It showed F11 and F13 |
| 820a07a | Seed 404, 960 s | 97 overlapping, with clients cut off | 168 appends, 15,957 reads |
| dcf8238 | Seed 71, 400 s, 5 storage nodes | 17, one restore among them | 242 commits, 10,307 reads |
| dcf8238 | Seed 72, 240 s, 34 storage nodes | 46 overlapping | 103 commits, 4,634 reads |
| dcf8238 | `checker upgrade --seed 73 --seconds 150 --isolate`, from 820a07a | 7 nodes upgraded | 90,881 operations |
| 890260b | Seeds 1 to 3 | 102, and 12 restores that a cut or a kill disturbed | About 2,800 commands. It showed F231, F232, F244, F250, F251 and F302 |
| 890260b | Seed 9101; seed 9102 on over 32 storage nodes | 140 overlapping; 38 | No violation |
| aa55d5e | Seed 917361, which ended early | 4, one restore among them | 206 commits, 187 trees. It flagged two versions that were collected after the backup, since the load omits that step of the runbook |
| 171cd54 | Seed 917362, 130 s | 12, of nine kinds | 92 commits, 96 trees |
| aa55d5e | Two rolling upgrades from 820a07a, one with kills of all replicas | | 95 publishes, 106 reads, of which 8 exited with 69 while no replica ran |
| f88f234 | Seeds 9101 to 9104 and 9106 to 9109, 220 to 480 s each, on 3 to over 64 storage nodes | 256, with partitions during appends, drains and 8 restores, full and damaged disks, and ext4 shutdowns | 7,758 commands, 1,653 commits, 97,534 reads. The tester relaxed four of its rules after examining their reports. Seed 9105 erased two replicas at once, and is void |
| a9c4f53, 4eef3be, 19b5aa7 | Rolling upgrades from 820a07a: seeds 9201, 9203 and 9205 | 92, with the upgrades' restarts | 395 commits, 18,537 reads. Seed 9202, a restore during an upgrade, is void: the old replicas crashed (F13) |
| 4eef3be | Seed 9204, 360 s | 21, with restores and kills of all nodes | 193 commits, 8,711 reads |
| f6c07f5 | Seed 9301, on 34 storage nodes, with 18 added and 4 removed | 30, with drains and partitions | 216 commits, 10,617 reads |
| f6c07f5 | Seed 9302: a rolling upgrade from 820a07a, with groups moving under mixed releases | 15, and 8 upgrades | 240 commits, 12,931 reads |
| 5355bf1 | Seed 9303, 120 s | 9 | 108 commits, 5,150 reads |

These records cover versions, tags, appends, deletion, collection and plain reads. They do not cover budgets, imports, exports, output directories, access or real power cuts.

## The project's checker with all options

`python -m checker run DIRECTORY ALL --metadata-faults also --longest-fault 10 --readers 2 --recording-mib 4 --herd-size 6 --herd-period 60`, with all clients, and the options below.
Seeds 62 and 107 ran at once, at a load average of 60 to 190, and were chosen because their first 22 faults together include all 36 kinds, partitions among them.

| Build | Options | Node faults | Operations | Violations |
| --- | --- | --- | --- | --- |
| be68c76 | `--seed 41 --seconds 600` | 16 | 616,910 | None |
| bc439e5 | `--seed 107 --seconds 1300 --faults 22` | 24 | 619,871 | None |
| bc439e5 | `--seed 62 --seconds 1300 --faults 22` | 22 | 868,507 | **2** |

- A run had two caches: [F492](bugs/bug-F492-successor-has-second-cache.md).
- After the last fault, a replica with an old disk rejoined by itself in 158 s, against the checker's limit of 120 s. It copied about 4,100 manifest pages of 304 datasets at a steady 27 a second, one dataset at a time.
  The other two served throughout. No promise states that time, and the limit is unchanged. The run ended there, without its audit and its restore.

## The fault scripts, and installation

At bc439e5, at a load average of about 100, 157 of the 162 scripts that showed the bugs of 820a07a held. Those of K23 and K28 show their open bugs, and `join_with_strict_umask` cannot set up, since `nobody` cannot run this Python.
In `replicas_crash_before_restore` no replica crashed, but the restore, which has 20 s, failed; the script does not show whether it timed out. In `verify_hashes_page_cache`, `verify` found the damage, but a later run still read the right bytes,
which the script takes for a failed setup. Both held in one further run at a load average of about 25. Neither cause was established.

At the same commit, `scripts/demo` on a fresh clone, a wheel and a git URL each ran the demo.

## An independent record of all kinds of request

A tester who wrote none of the code recorded clients' commands under faults at commit `bc439e5`, and checked the records with 212 rules.
Each profile ran once, with no rule or limit changed, four at a time on one machine with 32 cores and a load average of about 100 to 140 when sampled.
Seven profiles passed. `network` failed with two violations from one event, a minor bug that is open at that commit.
No rule reported lost data or a wrong answer.

| Profile | Seed | Duration | Nodes (metadata + storage + cache) | Faults | Commands | Checked reads | Violations |
|---|---|---|---|---|---|---|---|
| `quiet` | 4 | 263 s | 3 + 5 + 2 | 0 | 387 | 3,501 | 0 |
| `core` | 4 | 485 s | 3 + 5 + 2 | 22 | 923 | 9,738 | 0 |
| `restore` | 4 | 424 s | 3 + 5 + 2 | 6 | 653 | 6,843 | 0 |
| `network` | 4 | 433 s | 3 + 5 + 2; 2 added, 1 removed | 16 | 948 | 9,650 | **2** |
| `disk` | 4 | 314 s | 3 + 5 + 0 | 8 | 464 | 5,093 | 0 |
| `large` | 4 | 406 s | 3 + 36 + 2 | 8 | 655 | 13,185 | 0 |
| `upgrade-820a07a` | 4 | 368 s | 3 + 4 + 1 | 12, and 8 node upgrades | 535 | 5,942 | 0 |
| `upgrade-585ef15` | 4 | 307 s | 3 + 4 + 0 | 10, and 7 node upgrades | 519 | 6,029 | 0 |
| Total | | | | 82, and 15 node upgrades | 5,084 | 59,981 | 2 |

Commands include the steps of scenarios. A checked read is a byte range whose size and checksum were compared with the source's.
The scenarios add 3,542 rule evaluations, which include comparisons with a local copy.

The faults that occurred:

- `core`: kills, SIGTERM, empty and old disks, one-way partitions, etcd killed and cut off, a paused and a damaged cache node, a corrupt replica, a lost chunk, all replicas paused.
- `restore`: two restores, a power cut, a restart beside a stopped replica, two kills.
- `network`: cut links, a split, flapping, paused etcd, full disks, damaged and truncated files, a fault during a drain and during growth.
- `disk`: ext4 frozen, aborted, and cut without its unsynced data, once on all nodes.
- `large`: empty and old disks, partitions, a corrupt replica, a lost chunk.
- The upgrades: kills, pauses and partitions.

Profiles end by time, so on the busy machine several did not reach all their faults. `core` had no full partition and paused no single storage
node or replica, `large` had no pause or plain kill, and `restore` had no growth, drain or removal. No profile had a forced removal, a cancelled
drain, a storage node's restart on a full disk, or the faults `cut_from_peers` and, on a storage node, `damage`. In `restore`, 34 of 41 scenarios
overlapped an outage, where rules about availability do not apply.

### The violations

1. **`crash: node_exit` is a bug in the product** (P8, P10), [F491](bugs/bug-F491-damaged-member-file-on-full-disk.md). One fault damaged a replica's files, and the next restarted it on a full disk. It exited
   with status 2 and "No space left on device", whereas the runbook says that it waits and rejoins by itself. `MemberDirectory.open` rewrites a damaged
   `member.json`, and treats a lack of space as a usage error. A script reproduced it twice, and at `820a07a`, and passes without the damage.
   Nothing was lost: the other replicas kept serving, and this one rejoined when it was started with free space.
2. **`inspect_logs.json_lines` (P120) is the checker's error.** The line that is not JSON is the message of that exit, and monitoring.md says
   that an error that prevents a node's start is one line of text. The rule lacks that exception.

The checker excuses one known issue that showed in `core`: a run that ended while all replicas were paused stayed registered, and blocked `delete`.

### The self-test

The self-test falsifies a record once for each rule. 211 of 212 rules reported their falsification, so **it exited with 1**. The other,
`check_tokens.metrics` (P118), had no event to falsify, and checked nothing: it applies only if no fault overlaps its scenario, and `quiet` ended before
that scenario's turn. During faults, 28 of 30 such requests for metrics returned 200, and 2 got no answer.

### Promises that no rule checks

These are 20 of the 137 promises.

| Promises | Reason |
|---|---|
| B9, B14 | No record shows the absence of speculation, or the source's language |
| B10, B11 | Need 20 GB, 1,000 nodes and memory limits, or 1,500 workers. The largest herd had 26 runs |
| P13 | Needs 1.8 GiB of etcd history |
| P69, P82 | Depend on the machine's FUSE, directories and limits, not on requests |
| P75 | A local property of three libraries |
| P78, P79 | Need a notebook kernel or task workers |
| P83 | No fault is applied to a worker's scratch disk |
| P92, P109 | Need a batch system or Apptainer, or systemd and a system user |
| P95 | Needs a capture of the traffic between peers |
| P98 | Needs a deliberate overload of the nodes, on a shared machine |
| P104, P105, P106 | Clients do not see which memory is read, or what the inference process does |
| P119 | Needs Prometheus and up to 90 minutes |
| P121 | Needs other kernels, CPUs and etcd releases |

### Promises that are checked only in part

Nine have no rule of their own, and fall under the general ones (commands succeed, versions survive, health returns within 150 s):
P4, P8 and P9 (not their times), P11, P60 (concurrent runs only), P108 (one `up` and `down`), P110 (no refusals), P111 (no `metadata move`)
and P123 (one digest for each version).

Another 51 have rules for only some of their clauses:

| Area | Promises, and the limit of the check |
|---|---|
| Brief | B1 (the manifest's copies only indirectly), B7 (not the default limit), B12 (one sequential reader), B13 (about 35 workers, not 200) |
| Durability | P3 (kills at random times), P5 (no scrub), P7 (the warning only), P14 (no foreign files) |
| Publishing | P16 (not the volume uploaded), P19 (special files only), P21 (not the timeout), P22 (inner and dangling links), P23 (a token file), P24 (two patterns), P26 (other content only), P27 (no concurrent version), P29 (HTTP and tar; no S3 or resuming), P30 (an empty listing), P32 (failed and killed runs), P33 (not the limit), P36 (no concurrent export) |
| Deletion and reads | P41 (not the 30 days), P45 (not the limit), P48 (not the 300 s), P53 (a run that avoids a lost chunk), P54 (traces only), P55 (`{data}` as a whole argument), P57 (the run is listed), P58 (nothing runs) |
| Mount and handles | P64 (a full disk), P67 (a killed agent), P68 (the bytes read), P70 (h5py, Zarr, NumPy), P74 (one release of Zarr), P76 (threads only), P77 (a caught read failure) |
| Budget and agents | P81 (`ulimit -f`), P86 (identical runs only), P87 (a silent cluster), P90 (SIGKILL only) |
| Caches | P93, P96, P97 (only that they are used) |
| Access | P100 (not etcd's ports or file modes), P102 (the listing only), P103 (not traces) |
| Operations | P107 (`doctor` on a healthy cluster), P113 (no interruption), P118 (here only `targets.json` and the refusal without a token), P120 (not the absence of warnings), P122 (the data of two releases) |

The remaining 57 have rules for their main clauses, which is not every clause.

## The record after F491

Another tester who wrote none of the code repeated the record at commit `7637453`. Each profile ran once, with no rule or limit changed, four at
a time on 32 cores, at a load average of 45 to 225 when sampled. Six profiles passed. `large` and `quiet` each had one violation, from the same
minor bug. No rule reported lost data or a wrong answer.

| Profile | Seed | Duration | Nodes (metadata + storage + cache) | Faults | Commands | Checked reads | Violations |
|---|---|---|---|---|---|---|---|
| `quiet` | 5 | 211 s | 3 + 5 + 2 | 0 | 542 | 4,827 | **1** |
| `core` | 5 | 433 s | 3 + 5 + 2 | 20 | 1,025 | 11,767 | 0 |
| `restore` | 5 | 271 s | 3 + 5 + 2 at the start | 11 | 755 | 6,639 | 0 |
| `network` | 4 | 427 s | 3 + 5 + 2; 2 added, 1 removed | 18 | 999 | 10,336 | 0 |
| `disk` | 5 | 247 s | 3 + 5 + 0 | 12 | 695 | 6,497 | 0 |
| `large` | 5 | 360 s | 3 + 36 + 2 | 9 | 776 | 13,883 | **1** |
| `upgrade-820a07a` | 5 | 319 s | 3 + 4 + 1 | 13, and 8 node upgrades | 576 | 6,494 | 0 |
| `upgrade-585ef15` | 5 | 224 s | 3 + 4 + 0 | 15, and 7 node upgrades | 527 | 5,663 | 0 |
| Total | | | | 98, and 15 node upgrades | 5,895 | 66,106 | 2 |

The faults that occurred:

- `core`: kills, SIGTERM, a pause, partitions, empty and old disks, etcd killed and cut off, a damaged cache node, a corrupt replica, a lost chunk, all replicas paused.
- `restore`: two restores, a power cut, a restart beside a stopped replica, kills, growth, a drain, a removal and a forced removal. 35 of its scenarios overlapped an outage, where rules about availability do not apply.
- `network`: cut links, a split, flapping, a replica cut from its peers and from storage, paused etcd, full disks and restarts on them, damaged and truncated files, a fault during a drain and during growth.
- `disk`: ext4 frozen, aborted, and cut without its unsynced data, once on all nodes.
- `large`: a kill, a pause, a partition, empty and old disks, a corrupt replica, a lost chunk.
- The upgrades: kills, pauses and partitions.

**Both violations are `share_agent.blocks_reused` (P88), [F494](bugs/bug-F494-concurrent-runs-evict-first-blocks.md)**, a bug in the product that is open at that commit. After two concurrent runs that exceed a
shared agent's disk cache, a rerun reuses almost nothing, whereas workers.md says that such a run keeps its first blocks. The bytes were right: it
only costs fetches. A script shows it without a fault (0.5 of 32 MiB reused, in 3 of 3 trials, also at `820a07a`), and passes if the two run in turn.

**F491's fix held.** A replica with a damaged `member.json` started three times on a full disk while another replica was down, and kept running.
With free space and that replica back, it rejoined with all versions and the tag. `network` again damaged a replica and restarted it on a full disk,
and passed, but its log does not show that `member.json` was hit.

**The same mistake remains one step earlier** ([F495](bugs/bug-F495-node-exits-on-full-disk-without-identity.md)), and is open at that commit: a replica with an empty directory or a damaged `identity.json` exits with
status 2 if it starts on a full disk. `820a07a` does so too (tried with the empty directory). Started again with free space, it rejoins, and nothing is lost.

**The self-test passed:** all 212 rules reported their falsification.

The only later change of the source is the timeout of [F493](bugs/bug-F493-slow-receipt-read-fails-commit.md).

Any tester, reviewer or developer that this file credits was a model.

## Full disks and a replica down (a904ea8, 8260c30)

The tester is a model that wrote none of the code. **No version was lost, no read was wrong, and no command hung.**

The promises checked: an acknowledged version has each chunk in 2 failure domains, and reads whole after the loss of any node; a refused publish
creates no version, and a rerun no duplicate; runs and exports equal the source; `gc` removes nothing that a version needs; publishes and
repair avoid full disks; a healthy status means two copies.

**Load.** Seven runs of 6 to 9 minutes (four at a904ea8, three at 8260c30), with 3 replicas and 4 to 6 storage nodes, each on a tmpfs or ext4 of 160 MiB.
In two, a replica was down throughout. Clients published, appended, saved, deleted, collected, verified, ran and exported. Data chunks were counted
in the nodes' directories, by name and size, at each acknowledgement and in about 1,900 scans. Manifest pages were checked only by reads.

| | Count |
| --- | --- |
| Commands; acknowledged versions | 4,698; 769 |
| Disks filled or freed | 106 rounds, and 518 single changes |
| Faults beside them | 28 kills, 26 old disks, 25 empty disks, 15 pauses, 12 partitions |
| Kills of one storage node, each followed by an export of every version | 106 |
| Violations | 0 |

Two more runs were stopped after 3 minutes, without a violation, because the machine was overloaded. These checks were not tested against mutants.
Recovery waited for free space four times, with two copies of each chunk: three times only one domain had space, and once a node started on an empty, full disk.
Two publishes were refused with status 1 about a second after a disk in a second domain had been freed.

**Procedures.** Nine more covered a publish larger than the cluster, a restart with all disks full, drains, growth, successive full substitutes, exhausted inodes,
a disk that is too small, and damage in a full node's groups. Every chunk had or regained two copies. With all disks full, a publish of an unchanged tree is refused.

**The checker**, with seed 60553, `--isolate`, disk and metadata faults, and 5 storage nodes on 3 machines, found no violation at a904ea8. It had 10 faults of nodes or
the cluster and 1,621 runs, and no memory cgroup.

**The cluster's 33 fault scripts:** 27 hold unchanged. Five hold, with their controls, after `cat NAME/PATH` became `cat NAME@latest/PATH`, or
`--allow-damage` became `--remove-damaged`. `join_with_strict_umask` could not run, since `nobody` cannot run this machine's Python.

**Two misleading messages**, with one full disk and no other fault, both still present at bf1751e:

- `pinch verify` says that it has checked 512 replicas, where it says 415 for the same files without a full disk.
- `pinch token revoke` exits with 69 and says to reconnect or remove the full node, which is connected. It does not name the full disk.

## Studies, and full and unequal disks (88ce1e4)

The tester is a model that had written none of the code, and then wrote the fix below. **No version or task's result was lost, and no read was wrong. One command hung.**
The promises are those of [the list above](#what-is-promised), and these of docs/studies.md: an acknowledged result survives `gc` and the loss of a node;
a superseded attempt exits with 74 and records nothing; a failed retry keeps the earlier result; a commit has exactly the newest results, and refuses a failed task
and mixed inputs; `--stale-on` names the task whose input has changed. The checker gained the client `studies`, `--disks-mib`, and a rule for status 69 of `gc` and `delete`.

| Mutant | Violations |
| --- | --- |
| The budget is always 64 MiB | 90 |
| A superseded attempt records its result, and every task shows as running | 6 |
| `gc` ignores uncommitted results | 3 |
| A publish writes one replica | 6 |
| The worker verifies no block | **0, in two runs.** 3 after the change below |

The last mutant passed because the nodes had quarantined the damaged chunks before a worker read one, presumably after a report of a damaged manifest page.
The checker now also damages large files alone. That change came after the start of the two runs in the table below.

Both clusters ran as processes on one machine, on tmpfs with TLS, at a load average of 75 to 110. After 12 minutes they were confined to 6 CPUs.

| | Small | Large |
| --- | --- | --- |
| Seed; storage nodes | 91001; 4, of 300, 500, 900 and 1,400 MiB | 91002; 34, of 256 MiB |
| Node and cluster faults | 96 | 96 |
| - Kills, pauses and drains | 18 | 15 |
| - Partitions, both ways and one way | 12 | 13 |
| - Empty and old disks | 19 | 21 |
| - Full disks, and restarts on them | 12 | 13 |
| - Damaged files | 18 | 19 |
| - Outages, and one restore | 17 | 15 |
| Faults of workers' processes, publishers and mounts | 330 | 192 |
| Commands; operations of analyses | 3,273; 399,950 | 2,489; 308,620 |
| Runs: mount, mapping, handles | 292, 296, 351 | 286, 323, 280 |
| Completed workflows: studies, concurrent appends, saves, imports | 20, 27, 28, 28 | 18, 21, 23, 23 |
| Collections; those that left no garbage | 326; 184 | 281; 113 |
| Violations | **2** | 0 |

**Both violations are one hang.** After the readers of a mapping had exited, `fusermount3 -u` of `pinch mount` failed forever, because the server kept the mapped files open.
Its thread that closes idle files tested a flag before the starting thread had stored it, and exited (since 3da761a). 3767684 fixes that, with a test that fails without it.
Workers that started after the first 4 minutes had the fix, and the 9 later unmounts succeeded.

**A short run at c6bedb1** (seed 91004, the small cluster's disks, with `herd` and `studies`) had no violation in 14 node and cluster faults, 42 faults of clients,
of which 10 paused a run, and 34,720 operations. Its herds got no bytes from peers.

**Not covered:** a worker that is cut off, or whose scratch disk is full; lost tasks, concurrent commits of a study, `provenance`,
and uncommitted results across a restore; the disk tier; failing disks and power loss; the audit without 33 of the large cluster's 37 nodes.
The other clients, such as the shared agent, ran once without node faults, and had no violation.

## Three copies and repair (24806b0)

The tester is a model that had written none of the code. **Scripts found two ways to lose acknowledged data and one way to fill a cluster for good. The checker found none of them.**
0146b1c fixes all three. Each script passed without its trigger, and passes with the fix. All clusters ran as processes on one busy machine.

| Trigger | Result | Cause |
| --- | --- | --- |
| A study's uncommitted results are truncated on a stopped node | The status was healthy, and the loss of the other disk lost them | Owners compared only names, and the audit skipped a dataset without versions |
| A file's size shrinks and its ctime stays, set with `debugfs` | The status was healthy, an append inherited the file, and the next loss lost the version | The same comparison. The inspection trusts an old ctime |
| `set copies 3` on disks that are 70% full, and then `set copies 2` | Every disk filled, 1,171 of 1,458 third copies stayed, and publishes failed | Nothing checked the space, and full nodes kept their groups |

The first two were regressions: c8d7889 compared sizes, and passes both scripts. The checker's damage changes the ctime, and its clusters have several datasets, which hid them.
The raise is now refused. Lowering the count also freed disks that publishes had filled: equal ones, unequal ones, and one that filled first.

**These held,** judged by the files on the disks and by full reads: a cluster that 9fa215b wrote moved nothing, went to three copies, grew from 4 to 17 nodes beside two empty disks, shrank to 5,
and kept its count across a restore of the old backup. So did the loss of two of three machines, a full or paused third node, jobs that began before a change of the count, and 17 changes beside appends and `gc`.

| Repair, one trial each | The status said | Observed |
| --- | --- | --- |
| A dead node of 6, with a limit of 1.5 MB/s for each node | 7.6 MiB/s, 17 s left | 7.3 MiB/s, 12 to 16 s |
| Its empty replacement | 1.5 MiB/s, 97 s left | 91 to 96 s |
| An empty node of 3, whose two sources serve a reader | 42 to 46 MiB/s | 42 MiB/s; 572 MiB in 14 s, or in 3 to 6 s without the reader |

**The checker** gained `--copies 3`. It ran with TLS, unequal tmpfs disks, appends and studies. A mutant that ignores `set copies 3` fails it.

| Seed | Commit | Storage nodes | Node and cluster faults | Of two nodes at once | Changes to 2 copies and back | Operations | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 92001 | Shortly before 24806b0 | 5 | 44 | 9 | 3 | 97,742 | 1, of the machine |
| 92003 | 24806b0 | 6, on 3 machines | 46 | 12 | 4 | 120,581 | 0 |
| 92004 | 17cb9a2, with the fix | 5 | 21 | 5 | 3 | 53,710 | 0 |

Other programs filled the machine's disk during the first run. An export failed with ENOSPC, and the run ended before its audit.

**Not fixed,** and no data was lost:

- If two disks are emptied and their nodes return before they count as dead, chunks with one copy are repaired no sooner than the others. With two dead nodes, they are first.
- While groups moved with one of three machines dead, the status said that 132 chunks lacked a third copy, although all were on only two machines. It was `degraded`.
- With three copies configured and two machines left, a drain was accepted and had not ended after 6 s. By the code, it waits for a third machine.

**Not covered:** real machines, limited links, power loss, failing disks with three copies, and two nodes behind a firewall at once.
