# Checking the promises from outside

A model that wrote none of the product listed the promises, recorded what clients sent and received under load and faults, and checked the record
with [the checker](../checker/README.md). [Earlier checks](earlier-promise-checks.md) include those on real machines, with power loss.

**The release's source (7fbf7a88) had no violation in 986 node faults and 2,365 worker faults.** With three earlier commits, the check had 2,195 node faults and
5,218 worker faults. It found [two bugs](#violations), a hang and a traceback, and both are fixed. No read was wrong, no acknowledged version or task's result was lost,
and no cache exceeded its budget.

## What is promised

The numbers are those of [the semantics](../docs/semantics.md). The last column has what this check did not exercise.

| Source | Promise | Checked by | Not checked |
| --- | --- | --- | --- |
| 1 | An acknowledged version survives the loss of any one node, or of two with three copies | durability; an empty disk right after a publish; audits with nodes stopped | Power loss, and so `fsync` |
| 1 | A killed publish is complete or invisible. A rerun makes no duplicate, and no number is reused | version numbers | |
| 1 | Empty, old, damaged, failed and full disks recover with no operator, also after an outage | availability; durability | The scrub; etcd's quota; adding or moving a node |
| 1 | Replicas are on different machines, and a lost chunk or a single copy fails `cluster status --check` | The health workflows; the loss of a machine | |
| 1 | A change of the catalog takes effect at most once. A damaged or old replica never wins | durability; tags; a paused etcd | |
| 1 | Concurrent appends discard no change | `appends` | `--remove-damaged` |
| 1 | Deletion and collection remove nothing that a version, a reader or a publish needs | durability; `deletions` | |
| 1, Studies | An acknowledged result survives `gc` and a node's loss. Only the newest attempt records one. A commit has exactly the latest results, and refuses failed tasks and mixed inputs. `--stale-on` names the affected tasks | `studies`; `workers` | The state `lost`; concurrent commits; `provenance`; uncommitted results across a restore |
| 2 | Every byte matches the manifest, from nodes, peers, caches, the disk tier, pushed pages and the gateway | content, for every read of every run | Proxies, which need distant workers |
| 2 | A run opens one version of each dataset, also in its commands | content; `commands` | Pickles and `pinch://` URLs |
| 3 | The output equals a local copy's, or the run exits with 69 and names the chunk, even if the analysis swallows errors | content; failure reporting; the loss of every replica; `workers` | fsspec, Zarr, h5py and other libraries |
| 3 | A run survives any single fault, and needs no metadata replica once it has started | availability | |
| 3, Gateway | Only an absent path gives 404. A failed request or the gateway's death gives 69 | `gateway`; failure reporting | `pinch serve`; a client's own timeout; 403 |
| 3, Mount | Writes equal a local copy's. Those of a failed run move to `failed-*`. A refused write gives 74 | `overlay`; `limits`; `workers` | Adoption |
| 3 | Nothing outlives a run | cleanup; `background` | |
| 3 | Without `pinch run`, a failed read never returns. Under `pinch mount`, a read is right or waits, and gets a new agent | `scripts`; `handles`; `mounts` | Notebooks and dask |
| 3 | Concurrent runs share no mount, write or failure. An outside use of `{data}` gives 69. `import pinch` is inert | Concurrent runs of one version | Outside uses; machines without namespaces; the import |
| 4 | The cache stays within its budget, also under a shared agent and on a full scratch disk | budget, from allocated blocks | The bytes of pushed pages; memory cgroups; refusals with 75 |
| 4 | Reads stall at `--max-fetch`, and every run states the share that it fetched | fetch limit | |
| 5 | Saves, imports and exports are exact. A publish refuses placeholders and links to excluded files | `appends`; `exports`; `sources` | Imports from and exports to buckets; credentials |
| Access | A revoked token is refused, also after a restore | `tokens` | Expiry; other datasets' tokens; other protocol versions |
| Memory | The failure of lookahead costs only speed | `computed` | Which memory it reads |
| Datasets | A tag names one version, and moves only with `--force` | `tags` | |
| Runbooks | A restore brings back the backup's versions whole | The end of every run | Upgrades |
| Scale | A dead, paused or corrupt peer or cache node fails no run | `caches`; `herd` | 200 or 1,500 workers; 1,000 nodes |

The test suite covers most of the last column. The earlier checks cover power loss, proxies, memory cgroups, upgrades and 200 readers, at their commits.

## Counts

All nodes and workers were processes on one machine, with TLS, in network namespaces, on tmpfs. Three to ten runs shared 9 or 18 CPUs, beside other work,
at a load average of 85 to 225 when sampled. Each run was made once, with no rule or timeout changed.

- A *node fault* counts only if a client that read data overlapped it. It lasts until the cluster is healthy, and the next follows at once.
  That omits 65 faults, most of them restores and the restarts after them. It also omits the stops for audits and the faults of cache nodes.
- A *worker fault* counts only if it found its target in a running analysis or mount. Reaching `--max-fetch`, a failing command and a plain stop do not count.
- *Killed commands* are publishes, exports and tasks that were killed and repeated.

| Commit | Runs | Node faults | Worker faults | Killed commands | Compared reads | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| f591d698 | 9 | 574 | 1,319 | 393 | 867,521 | 3 |
| 443491d3 | 4 | 297 | 675 | 192 | 600,134 | 2 |
| 672e269d | 5 | 338 | 859 | 194 | 560,946 | 0 |
| 7fbf7a88 | 10 | 986 | 2,365 | 801 | 1,776,271 | 0 |
| All | 28 | 2,195 | 5,218 | 1,580 | 3,804,872 | 5 |

| Fault | 7fbf7a88 | All commits |
| --- | --- | --- |
| Node: flipped, truncated or misdirected files | 200 | 442 |
| Node: outage of all nodes, replicas or storage nodes | 162 | 363 |
| Node: cut off, both ways or one way | 130 | 292 |
| Node: restarted with an empty disk | 128 | 286 |
| Node: paused | 95 | 218 |
| Node: killed | 66 | 149 |
| Node: restarted with an old disk | 66 | 146 |
| Node: two nodes at once, a machine, or a change of the copies | 50 | 107 |
| Node: full disk | 35 | 83 |
| Node: drained | 32 | 73 |
| Node: failed, hung, read-only or unmounted disk | 22 | 36 |
| Worker: a process killed | 1,237 | 2,802 |
| Worker: paused | 384 | 909 |
| Worker: cut off | 286 | 588 |
| Worker: cache overwritten | 183 | 329 |
| Worker: fetch process killed or paused | 106 | 233 |
| Worker: full scratch or output disk | 92 | 188 |
| Worker: mount detached or unmounted | 77 | 169 |

| Coverage | 7fbf7a88 | All commits |
| --- | --- | --- |
| Node faults with three copies | 360 | 778 |
| Node faults among 34 storage nodes | 132 | 355 |
| Node faults during which a pushed window was read | 257 | 525 |
| Pushed windows that were read and compared | 47,655 | 104,418 |
| Node faults in runs with the client `studies` | 270 | 563 |
| Studies completed, each with two commits | 44 | 86 |
| Studies whose task was cut off and superseded | 45 | 92 |
| Publishers' acknowledged versions | 1,717 | 3,562 |
| Full reads of a version in audits | 234 | 643 |

The load on each fault was light: a publisher, an administrator and one to five further clients, on versions of 22 or 116 MiB.
An audit stopped one to three of the nodes in turn, and every machine. Workers returned with an old disk only as cache nodes, since a run's cache ends with it.

## Violations

| Seed | Violations | Cause | Outcome |
| --- | --- | --- | --- |
| 94013 | 2: readers of `pinch mount` hung for 200 s | The product's. While the agent was being replaced, a short read raised `AgentLostError` outside any handler, and the mount server exited. No byte was wrong | Fixed in 9df9ff9b, with a test |
| 94004, 94005 | 3: a task printed a traceback | The product's. After a partition during the upload of results, uvloop reported a closed TLS connection. Only nodes had the filter of [F140](bugs/bug-F140-tls-close-traceback.md). The status, 74, was right | Fixed in f3409c07 |

A script reproduces the hang on f591d698 and 443491d3: it kills the agent while one reader misses and five repeat a small cached read. It passes without the kill,
and with the fix. Its first version, whose readers all missed, did not reproduce it: they were all waiting already.
The traceback is a race, and has no such script. It occurred in 3 of 23 partitioned tasks before the fix, and in none since.

No violation of a finished run came from the checker or the machine. `checker check` on the history of an unfinished run reports failures during
the current fault, which is recorded only at its end. `tests/faults/test_checker.py` twice exceeded its 300 s on CPUs that it shared with four of these runs,
while its history advanced steadily. Alone, it passed in 111 s.

## What the checker gained

| Client | Gap | Can it fail? |
| --- | --- | --- |
| `gateway` | No client used `{http}` or `{s3}` | A mutant that answers 404 for unavailable data gave 5 violations in 21 runs |
| `pushes` | Nothing showed that a page had been pushed. A window now counts if `mincore` found it in the page cache before its first read, beyond the readahead of recent reads | A mutant that pushes nothing had no such window in 8 runs. Otherwise a rerun had up to 133 of 193 |
| `workers` | No worker was cut off, and no worker's disk filled | It found the traceback. No mutant was run |

**Small herds do not test peers.** A chunk is shared once 24 runs request it, and the default herd has 12. A herd of 6 (seed 94024) got no byte from peers, and one of 14 (94039) 5 MB.
Seed 94040 had `--herd-size 40`, in a copy of the checker that did not triple the herds at `caches`, and got 3.3 GB from peers and 169 MB from caching nodes.
So peers were checked under only 17 node faults. The default is unchanged.

## Runs

```sh
python -m checker run DIRECTORY --seed SEED --isolate --metadata-faults also --recording-mib 6 --publishers 1 --audited-nodes 2 \
    --seconds SECONDS --storage-nodes COUNT --readers 0 --clients CLIENT...    # or --readers 1
```

The faults of a run lasted 9 to 33 minutes, and about 6 in the last two. Seed 94004 was a trial of one minute, without `--metadata-faults`. Small disks are `--disks-mib` of 256 to 900,
and failing ones `--disk-faults also`.

| Seed | Commit | Storage | Clients | Node faults | Worker faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 94001 | f591d698 | 4 nodes, small disks | a reader, `studies`, `tags` | 70 | 57 | 0 |
| 94002 | f591d698 | 5 nodes, 3 copies | a reader, `mounts`, `scripts`, `overlay` | 63 | 244 | 0 |
| 94003 | f591d698 | 34 nodes, 3 copies | a reader, `studies` | 63 | 49 | 0 |
| 94004 | f591d698 | 3 nodes | `gateway`, `pushes`, `workers` | 3 | 41 | 1 |
| 94005 | f591d698 | 4 nodes | `pushes`, `gateway`, `workers` | 63 | 315 | 2 |
| 94006 | f591d698 | 34 nodes, small disks | `pushes`, `studies` | 86 | 84 | 0 |
| 94007 | f591d698 | 6 nodes, 3 copies, 3 machines, small disks | `gateway`, `appends` | 73 | 184 | 0 |
| 94008 | f591d698 | 4 nodes | `shared-agent`, `caches`, `tokens` | 98 | 251 | 0 |
| 94009 | f591d698 | 4 nodes | `computed`, `background`, `deletions`, `exports` | 55 | 94 | 0 |
| 94011 | 443491d3 | 34 nodes, 3 copies | `pushes`, `studies` | 74 | 76 | 0 |
| 94012 | 443491d3 | 4 nodes, small disks | `gateway`, `workers` | 81 | 309 | 0 |
| 94013 | 443491d3 | 5 nodes, 3 copies | `patterns`, `mounts` | 82 | 69 | 2 |
| 94014 | 443491d3 | 4 nodes, failing disks | a reader, `computed`, `scripts` | 60 | 221 | 0 |
| 94021 | 672e269d | 4 nodes | `mounts`, `background`, `overlay` | 78 | 179 | 0 |
| 94022 | 672e269d | 4 nodes, small disks | `gateway`, `pushes` | 69 | 226 | 0 |
| 94023 | 672e269d | 5 nodes, 3 copies | `patterns`, `computed` | 63 | 98 | 0 |
| 94024 | 672e269d | 4 nodes | `herd`, `shared-agent` | 80 | 309 | 0 |
| 94025 | 672e269d | 3 nodes | a reader, `commands`, `limits`, `handles`, `sources` | 48 | 47 | 0 |
| 94031 | 7fbf7a88 | 34 nodes, 3 copies | `pushes`, `studies` | 132 | 132 | 0 |
| 94032 | 7fbf7a88 | 4 nodes, small disks | `gateway`, `workers` | 132 | 602 | 0 |
| 94033 | 7fbf7a88 | 6 nodes, 3 copies, 3 machines | `mounts`, `studies`, `tags` | 138 | 214 | 0 |
| 94034 | 7fbf7a88 | 4 nodes | `patterns`, `pushes` | 151 | 135 | 0 |
| 94035 | 7fbf7a88 | 4 nodes, failing disks | a reader, `computed`, `scripts`, `exports` | 98 | 404 | 0 |
| 94036 | 7fbf7a88 | 4 nodes, small disks | `shared-agent`, `caches`, `tokens` | 144 | 401 | 0 |
| 94037 | 7fbf7a88 | 5 nodes, 3 copies | `overlay`, `background`, `appends`, `deletions` | 90 | 155 | 0 |
| 94038 | 7fbf7a88 | 3 nodes | a reader, `commands`, `limits`, `handles`, `sources` | 62 | 88 | 0 |
| 94039 | 7fbf7a88 | 4 nodes | `herd` | 22 | 126 | 0 |
| 94040 | 7fbf7a88 | 3 nodes | `herd` | 17 | 108 | 0 |
