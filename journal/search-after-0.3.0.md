# The search for bugs after 0.3.0

All testers and reviewers were models. [The index](bugs/bug-index.md) has each verdict.

| Search | Rank 1 | Rank 2 | Rank 3 |
|---|---|---|---|
| Three testers of 2fda4512: the core with a record of clients, the clients, the operator's tools | 0 | 13 | 6 |
| Five reviews of the fixes, and the fixers' own finds | 1 | 17 | 16 |

22 of the reviews' 31 finds were regressions from the fixes. F632 to F639 are the remainders of earlier bugs, and are not counted here.

## The earlier reproductions, at dcd27aba

- 86 of the 88 scripts for runs, results, connectors, the worker and the cluster pass, with `Pinch-3` in place of `Pinch-2` in their raw requests. F580's still fails.
  N7's never heals its partition, so the worker now waits and the script ends in its setup error. A copy that heals it after 20 s saves the right sum.
- N10's script passes only because its daemon has `{results}` as an argument. That rule infers from a command line, although only towards waiting. N10 stays open.
- 156 of the 159 scripts of earlier bugs pass, K11's only after its hung dask worker was killed, as at 2fda4512. Two need other installations, and one fails in its setup at 2fda4512 too.

## Not verified

- Real machines, NFS, etcd 3.5, Docker, and kernels other than 7.3. Linux 6.12 and cgroup v2 had a few emulated runs.
- No independent attempt was made on F514, F517, F505 to F510 apart from F508, F583, F584, F603 to F607, F620 to F623, F90, F575 to F579, or on the fixes of the reviews' own finds, beyond rerunning some of their scripts.
- The index's open rows without a test have no expected failure.
- The figures in docs/benchmarks.md and docs/scale.md are still those of 0.3.0, and the contradictions between documents were not resolved.

## Leads

- An audit lists the nodes at different times, so during a migration it may report false single copies.
- A crash loop's probation follows `failure_timeout_seconds`. With 300 s, three kills may fail all appends for that long.
- With over five failure domains, three isolated ones can renew each other's lease on the revocations.
- A dataset's first publish that runs through a restore probably uploads everything again, and one that registered before a rollback may retry without a timeout.
- An export sets modes and times through hard links. `--remove` of a symlink's target leaves a dangling link.
- A save that deletes the target of an inherited file's reference is not refused, and SpikeInterface's JSON paths are not checked.
- On Linux 6.9 to 6.12, a mount server that is killed during an invalidation may hang.
- `test_shared_agent_refuses_to_detach_from_the_only_local_process_of_its_job` failed once at a load of 110, for an unknown reason.
