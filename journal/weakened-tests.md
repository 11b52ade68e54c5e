# Tests that had become weaker

A review of the history between 585ef15 and 820a07a found ten tests and checker rules that showed less than before. Each is now as
strict as it was, or as its promise is where the behaviour had changed on purpose. None of them uncovered a bug of the product.

| Since | Test | What it had lost | Now |
| --- | --- | --- | --- |
| 3721cae | `lose_replicas` in `checker/health.py` | A second publish came before the count of 2 replicas, and could have restored the deleted one. The version was not verified afterwards | The count, a healthy status and `verify` follow the automatic repair, before any publish, and again follow the second publish. The failing `verify` must name the lost file |
| a8307b4 | The `verify` rule in `checker/promises/copies.py` | The expected status followed the command's own output, so 69 passed without a fault. Without a directory, 0, 1 and 69 had always passed | An unchecked node needs a recorded fault of that node during the command, and a bad replica needs some fault. Both forms must exit with exactly the documented status. `unit/test_checker_rules.py` |
| b5c0053 | The `workflows` rule | A step that expects 69 passed whatever it printed | It is excused only during a recorded fault. Otherwise its output must match, and standard error must name the version, the digest, and the file or a manifest page. A finalizer requests no chunk, and must say that the agent has exited. `unit/test_checker_rules.py` |
| dab4645 | `test_first_run_is_predicted` | It ran only with lookahead off | It also runs with the defaults, where either predictor may forecast a read first |
| 8e8ab76 | `test_small_reads_of_a_crowd_are_relayed` and two tests of relays | No test bounded the fills that a herd's small reads cause | `test_small_reads_of_near_workers_reach_a_replica_once_for_each_cache` and `test_concurrent_small_requests_share_one_fill`. Both fail if a cache stores nothing: 8.9 MB were filled instead of 1.5 MB, and 24 responses instead of one. A relay's parent and its limit on misses no longer exist |
| 8e8ab76 | `test_cache_refuses_damaged_copies_and_reports_them`, `test_another_node_caches_a_hot_chunk_for_authorized_readers` | Any 502 passed | The status stays 502, since only a replica may say "absent", but the body must give each replica's 404. The quarantine stays eventual: the cache reports the damage in the background, and the promise is that a repair starts |
| 8e8ab76 | `test_proxy_refuses_invalid_requests_and_other_datasets_tokens`, `test_proxy_names_a_silent_replica` | A replica index that does not exist, and the messages | That index is now only a preference, and must get the right bytes. The refusals' messages are compared, and `test_proxy_names_each_silent_replica` has the names |
| 8e8ab76 | `unit/test_proxy_group.py` | An invalid `PINCH_PROXY_COUNT`, no tier in a small cluster, balanced partitions, the backoff | `unit/test_cache_tier.py` |
| 820a07a | | The fix of the fetch storm had no test | `unit/test_prefetch_waste.py` |
| 8087112 | `checker upgrade` | No recorded result. The new build never changed the old build's datasets | It appends to, tags, deletes and collects them. [Results](earlier-promise-checks.md#the-check-of-the-last-fixes) |

The first version of the new `verify` rule was wrong. It knew only storage nodes, and reported 9 violations in two runs, each while a
metadata replica was down. `verify` also hashes the manifest pages on those replicas, and names them by address. Faults now record
the address. Both histories were checked again, not run again, and have no violation.

## A second review

**Masked by the audit.** It hashes each file whose ctime has changed, so tests of other repairs passed without them. They now call
`hide_damage_from_audit`. With corruption reports and the scrubber's read disabled, `test_cache_refuses_damaged_copies_and_reports_them`,
`test_run_that_meets_a_corrupt_replica_starts_its_repair` and `test_scrub_repairs_flipped_truncated_and_deleted_files` fail.
`test_damaged_page_is_repaired` still passes: a replica repairs pages by verifying manifests, and runs no scrubber. It also passes without the
periodic verification, since the one of each new version finds the damage. Each find starts another pass, so a second round of damage did not
help, and this test does not show the periodic verification.
The tests of `export`, `verify`, deduplication and handoff hide their damage too,
but were not run against a broken build.

**Asserted too little.** Every expected failure names its exception, and five of them call `pytest.fail` if their setup breaks. The handover tests
assert that their injection ran. `test_joining_member_refuses_a_snapshot_that_lacks_records` never reached the refusal in four runs: the
leader's etcd exits when it reads the missing record. A new test gives the leader a different record with a valid checksum, and waits for the refusal.
It fails without the check of the joined copy.

**The checker** reports a `verify` that exits with 0 and prints no report, and a script whose agent it cannot find while the workers read. It also
finds an agent that has outlived its script, and accepts a fault without an address. Every other `peers` herd may use the cache tier again.

**Unsteady under load.** Short timeouts now apply only to the failed node and to the wait for a repair. The trace upload of
`test_identical_runs.py` has a long timeout, the workers that count cache fills have no backoff, and single requests wait for the end of an election. One test on the shared cluster assumed epoch 1.
Pacing the memory test's allocation by its headroom was undone: a second reader found that a very slow agent then passed.

**Judged looser by a second reader, and restored.** The workers that count cache fills have their backoff again: six runs, three at a time on one CPU, got 5.7 to 6.6 times the
filled bytes from caches, where the test demands more than 1. In `test_identical_runs.py`, only the run that stores the trace has a long timeout; the run under test is the unchanged program.
The checker excuses a remaining mount only for another run's lock, and for at most the 200 s that a run may take.
