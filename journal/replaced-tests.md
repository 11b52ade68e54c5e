# Tests that the explicit contracts replaced

A model that wrote none of the changes compared the tests with those of 9fa215b. It matched most deleted tests to their replacements by name.

- It found one regression of the product: an append of an output directory kept files that its run had deleted (F357). The refusal is restored.
- `PINCH_TIMEOUT_FACTOR` had loosened tests outside `tests/faults` that kill or pause nodes. The marker `node_fault` gives them the product's timeouts.
- It restored 12 tests and tightened two. The early refusal of a run that cannot fit, which had been deleted, is restored with its tests.
- With the protection removed from the source, the tests of 25 bugs failed. That was not confirmed for F188, F275, F278, F323 and F462.

These tests stay weaker. A number is that of the contract that removes the behaviour: 1 to 6 are about runs, 8 to 11 about versions, 12 and 13 about results,
15 about appends, 17 about imports and 18 about exports.

| Test or assertion | Rule |
|---|---|
| Outside readers of `{data}` get an error and 69, no longer bytes; readers of a failed run's `--mount-path` get errors (K9) | 3, 4 |
| No late write or reader after a run; no command after the server's death; the checker's `failed_analysis` has no `setsid` | 2 |
| A killed mount's synced writes need an adoption | 6 |
| Names in URLs and pickles are refused; a script's `pinch` commands are outside its run, and their failure does not fail it | 8, 9 |
| A script gives 137 if a worker fails | 10 |
| A script's history has no real exit status; lookups beside a handle's name are unnoticed (K10); DuckDB's and xarray's patterns (F396) | 11, "Outside the promises" |
| Merge heuristics of save; a dangling symlink is saved; `save --from` | 12, 13 |
| Export: the last copy of a lost chunk, files edited during the export, other versions beside a part; test_export_faults' second step | 18 |
| Listing parsers | 17 |
| A tar file's hole under 65 KiB is imported (9fa215b refused the test's sparse download), and large records need `--sha256` | "Outside the promises" (a corrupt source), but a detection is lost |
| Paths vanish after `umount -l` (K8, F283); tmpfs (K5) | "Outside the promises" |
| F445 and K10: the tests show a local analogue. No test has F445's own case (a source under `{data}`, published from a plain directory), or K10's through a handle | "Outside the promises" |
| K23, F2, F118, F159, F164, F219, F427, K25, K31: expected failures now assert the limit | "Outside the promises" (waits and refusals), and 4. F219's isolated node still serves a revoked token: no rule |
| `checker upgrade` stops all nodes, with no load meanwhile; tests of old peers, and of restore's 1,023-record batches, are gone | no rule (protocol 2) |
| The checker excuses an unconfirmed revocation during any fault, also a metadata replica's | no rule |
| `close()` does not raise after a failed read (test_run_faults) | no rule; the status is still 69 |
| A signal handler's `TimeoutError` may be wrapped in a `PinchError` in any fsspec call (test_urls) | no rule |
| A recursive listing through a symlink to a directory is refused without `follow_symlinks`; DuckDB cannot read `unit[2].csv` or a directory through a URL | no rule (the first follows from the preamble) |
| test_full_disk_has_not_failed no longer requires the same epoch; test_shared_agent waits for the agent's descriptors to close | no rule; I judge both sound |
| A killed `pinch run` leaves an empty results directory (test_batch_jobs) | 12 |
| Tests without node faults have 5 times the product's node timeouts, so they cannot show an ordinary operation that exceeds one | no rule |

## Changes since 70e357c

A model that wrote none of them read each modified or deleted test, and four edits just before 70e357c: the continued fetch count, the request queue,
the forced unmount and the backup's wait. It also read the tests that replaced those of `MemoryShare`, which are as strict.

It restored these cases, and the product passes them: memory pressure with a working disk, a hang at the start of a direct disk tier, wrong forecasts of lookahead,
a failed write to the shared cache (the test fails without `record_failed_write`), shared requests in the queue, the scheduler's examples with a fast disk,
reads directly after a restore, and a launcher without `ssl`.

These tests stay weaker:

| Test or assertion | Reason |
|---|---|
| test_index_inference is deleted. No simulation bounds the misses and the waste of its analyses of spikes, trials, TIFF frames, cutouts and cohorts, or of its recorded page faults | The fit is deleted, and recorded reads cannot drive lookahead, whose tests use synthetic loops. The order of chunks keeps its tests |
| A corrupt index: the test checks the other index's values, no longer a forecast | The same |
| A trace of another run no longer predicts a different subject. The replacement reads 12 subjects in one run, so its first misses weigh less than those of 2 did | Removed in 054911f |
| An append finds rot only with `--verify-base` | Contract 15. A new test shows that the scrub finds it |
| The tests of an unreachable cluster set a short stall timeout | Admission now waits for that timeout |
| A run whose scratch disk hangs at its start has the suite's timeout, no longer 15 s | That bound was in an expected failure. The test now checks the data too |
| The request queue bounds its previews for each class, and demand may overtake prefetch | By design. A new test bounds the overtaking |
| The scheduler's property test counts the retired slots, but no longer checks which they are | It still checks that no slot has two uses |
| Nothing bounds a tiny worker's memory tier to 7 to 26 MiB, or delays its prediction process | Removed in 63d2af1. Tests in a cgroup check that nothing is killed |
| After a restore, `pinch verify` runs only once the replicas have copied the manifest pages | Until then it reports them as missing, as the runbook says. The product is unchanged |
| The forced unmount waits for the `RELEASE` of a written file | The unmount could drop it. "Outside the promises" |
| test_continued_fetch_count no longer has a second agent after the run | Contract 2 |

## Changed after the second reading

| Test | Change |
| --- | --- |
| `test_a_follower_replays_the_trace_of_a_run_that_has_not_ended` | Lookahead is off, since it raced the replay for the same blocks |
| `test_h5dump_reads_by_path_and_its_rerun_is_prefetched` | h5dump starts 2 s later, since a purchase raced the trace's download |
| `test_backends.py::test_suite_passes` | A budget of 32 MiB instead of 8, which no longer admits 19 datasets |
| `test_disk_faults.py` | A node on a loop disk states a capacity, and so keeps its share |
| `test_memory_pressure.py` | One expected tier has 28.8 MiB instead of 29.7, since the chunks' tables are now budgeted |

## Changes since c8d7889

A model that wrote none of them read the diff of each modified test file. No file was deleted. It ran none of these tests, and found no change that hides a fault.
Another read the tests of placement, migration and URL arguments: `test_balancing` is as strict with two copies, and with three it accepts two owners without
checking that no third was possible. Most other edits follow a renamed class or add cases. `test_fault_windows` and `test_layers` are stricter.

These tests are weaker:

| Test or assertion | Reason |
|---|---|
| `run_loop` of the lookahead tests has a clock that stands still, and no limit of 100 slices for each miss. A search that became slower, or that the budget would stop, passes | The machine's speed decided the outcome. `test_lookahead_stacks` tests the budget by itself, and only benchmarks show that a search ends in time |
| The tests of a hung disk and of demand's priority in `test_disk_copier` set `MAX_BATCH_BLOCKS` to 1. Neither covers a job of several reads, nor a late read through asynchronous I/O | Their stubs replace `read_views`, which a direct batch bypasses. A batch is detached by the same code |
| A failed write in `test_disk_copier` has an invalid offset, and is no longer injected | The same. It now runs with and without asynchronous I/O |
| `scrape_node` counts a gauge without a series as exported, so any alert may name a gauge that never has a value | `pinch_slow_probe_seconds` has no series in a healthy cluster. `test_slow_nodes` checks its series |
| Padding may be a hundredth of the version on a quiet cluster, instead of a thousandth | By design. A busy cluster keeps the thousandth |
| A saturated agent at 150 MB/s may start one fetch process, instead of none | By design. New cases require none at 20 MB/s, at 70% of a core, and while no reader waits |
| Demand may bypass a slow cache node, and prefetch does so only after a response has delayed a reader | By design. The replacement checks both, and the recovery |
| The test of a slow demand read has one user on a simulated disk, instead of two with threads | `test_users_get_equal_shares` has two users. It checks their shares, not an exact order |

## Restored after an audit of 9fa215b to 2fda4512

A model that had written none of the changes compared the tests of both commits.

| Test | How it had become looser | Now |
|---|---|---|
| `test_files_that_are_each_read_at_another_position_are_forecast_whole` | 6 misses instead of 4, in e6f861b4 | 4. That commit had ignored the file that is still being read, although its reads outside the common blocks are evidence |
| `test_lab_at_peak_checks_outputs_under_a_fault` | Timeouts of factor 5 | The product's |
| Fault tests with the shared cluster | Nodes with factor 5 | A shared cluster with factor 1 |
| The publisher's bypass and the slow-node threshold | Scaled in all tests without faults | `test_concurrent_publishes_bypass_no_healthy_node` has the product's |
| The follower of a live trace; h5dump's rerun | Lookahead off; a delay of 2 s | Both also run with the defaults, with bounds on prefetched reads or misses, and on bytes |
| Lookahead's `run_loop` | A stopped clock, and any number of slices | 0.5 ms for each step of a search, about the measured mean, and 100 slices. No bound on misses had to change. The analysis has one BLAS thread: with 8, the scan for a raw matrix failed at 1 ms a step, and with one at 2 ms |

## Replaced for 0.4.0

Models that had not written the changes compared the tests' diffs. Those that asserted a bug's behaviour now assert the fix, and were judged as strict or stricter. These were not:

| Test | Change | Reason |
|---|---|---|
| `test_running_job_needs_no_replica_even_after_storage_restarts` | **Weaker:** both storage nodes restart, not one | One node alone is F219's scenario, and now has no lease. The review found F680 behind it, which has its own test |
| The checker's rule on `--max-fetch` | **Weaker:** a quarter more for mappings, buffered mounts and small files | The cost of F572, which is open as F631 |
| `test_holders_are_kept_until_settled` | A deferred group needs a bypassed holder, not a bypassed source | A full owner can leave a source with space |
| `test_preempted_job_without_root_leaves_nothing_after_its_requeue` | One lock file may remain | It records the killed run (F540) |
| `test_client_may_leave_a_body_unless_it_has_waited` | A client that leaves a body at once gets 0 | F560. A real timeout still gives 69 |
| `test_run_ends_if_its_agent_spins_with_writes` | A longer time bound, and no longer an expected failure | F90 |
| `test_promises_hold_under_seeded_faults` | Three tests with the same faults and assertions. The audit no longer follows the health phase in CI | N35. Not reviewed independently, nor were the checker's other changes |
| `test_allocation_fits_a_small_worker_without_the_agent_reacting`, 184 MiB | **Weaker:** an expected failure that may pass. Its sizes are unchanged | It shows the open N34 in 2 of 64 runs. Not reviewed independently |
