# K30: the documents contradicted each other

**Found by** listing every promise of the documents at 820a07a, which gave 16 contradictions.

**Cause.** Each feature had rewritten its own page, and left summaries on other pages as they were.

**Fix.** Each was compared with the code. Where the code keeps only the weaker promise, the text says so, and the last column has what is open.

| | Contradiction | Settled | Open |
| --- | --- | --- | --- |
| C1 | A wholly killed run stays registered for a day, or for 30 days | 30 days (`REGISTRATION_LIFETIME_SECONDS`), which protects suspended jobs | |
| C2 | Two copies of every chunk, or `--allow-damage` | Two copies, after [a new audit](bug-K1-append-inherits-damage.md). The option [applies only to removals](bug-F198-allow-damage-commits-lost-chunks.md) | A removal with the option inherits damage |
| C3 | The default `--max-fetch` is half of the version, or at least the budget | The larger of the two (`resolve_max_fetch`). The summary line keeps a whole small version from being silent | |
| C4 | A run fetches at most twice the limit plus 30 MiB, but refetches count once | The bound is of distinct bytes, and excludes nothing at the default limit | [Traffic has no bound](bug-K28-background-fetch-count.md) |
| C5 | The budget is for a worker or a run; the tiers are fixed, or grow | The budget caps tiers that grow and shrink. Concurrent runs [shrink to fit the machine](../memory-pressure.md) | One figure for a machine needs a shared agent |
| C6 | A failed run's writes move aside, or stay | They move after 69, 74 or a kill. After the analysis's own failure they stay, as on a local copy, and `save` refuses them | |
| C7 | A notebook's handle returns the right bytes or waits, or raises | It waits for unavailable data. After a dead agent or a linked file it raises past `except Exception` | [The wait has no end](bug-K31-read-waits-forever.md) |
| C8 | A caught failure gives 69, 159 or no status | 69, [also for a worker's failure, and after `os._exit` or `exec`](bug-K7-abrupt-exit.md) | 159 after an exit from native code |
| C9 | What 69, 75 and 77 mean | A run that has started and cannot read gets 69, whatever the cause. One that cannot start gets 77 for its token, 75 for a refusal or a busy or silent cluster, and 69 for a lost manifest or [replicas that refuse connections](bug-F367-run-while-replicas-restart.md) | A run does not wait for stopped replicas |
| C10 | Revocation takes 20 s, but tickets outlast it | 20 s, also during a metadata outage, since [a ticket lasts 10 s](bug-K27-cache-token-and-tickets.md) | [A storage node that no other node reaches](bug-F219-revocation-misses-nodes.md) |
| C11 | A lost chunk fails `--check`, or is reported 244 s late | [`--check`](bug-F19-stale-audit-passes-check.md) and appends wait for a new audit. The 244 s were the background audit's | |
| C12 | 1,500 workers had no failed run, or 72 were stopped | Two benchmarks of two builds. The README gives [both, with their commits](bug-F96-unsupported-claims.md) | [The fixes of the saturation](bug-K19-study-start.md) were not measured at that scale |
| C13 | The cluster holds only hashes of arguments, or `save` stores the command | A slip: it was meant of traces. Provenance is the purpose of `save` | |
| C14 | `FileNotFoundError` always means an absent path, but MNE 1.12 raises it | That error is MNE's own. The table now names MNE 1.14, which the tests use | |
| C15 | An upgrade begins with the replicas, or the administrator's machine | The administrator's machine, the replicas, storage and cache nodes, workers, publishers. The changelog keeps the order that 820a07a gave for its own upgrade | |
| C16 | One failure domain refuses publishes, but one machine publishes | Both hold: `cluster up` gives each node its own domain, and `node add` each host | |

A later reading by the operator tester, at f88f234, found 21 more untrue or incomplete statements. Most had a fault of the product behind them, such as [F371](bug-F371-monitoring-drops-storage-targets.md).
The others were module paths, the scope of metrics and tokens, missing steps of the runbooks, and a changelog that listed the changes of 585ef15 under 820a07a.

**Test.** `tests/integration/test_documentation.py` runs the examples, and compares the reference with the code. No test compares prose.

Any tester, reviewer or developer that this file credits was a model.
