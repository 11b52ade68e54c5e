# Index of bugs

Each bug that was known at 0.3.0 (2fda4512) or found since has one verdict here. A file `bug-ID-*.md` describes the product of its time. The IDs have gaps.
**Every tester, reviewer and finder that the journal names was a model.** Tests are below `tests/`.

- **Rank 1:** loss of confirmed data, a wrong answer with status 0, or a serious security hole, from plain use or one ordinary fault.
- **Rank 2:** the same from an unusual setup or two faults; or a crash, hang, memory kill, budget overrun or refusal of ordinary work.
- **Rank 3:** any other broken promise.

## Open

A named test is an expected failure. A row without one is a gap in speed or in the tests, or has no quick reproduction yet.

| Bug | Rank | What remains | Test |
| --- | --- | --- | --- |
| [F3](bug-F3-disk-from-before-a-restore.md), [F368](bug-F368-outdated-catalog-catches-up.md) | 2 | A rollback of two metadata disks now shows if a running storage node has seen a later version or epoch. One that loses only tags, tasks or the last 2 s goes unnoticed | None |
| [F86](bug-F86-budget-for-each-dataset.md) | 2 | A reading process keeps about 1 MiB of manifest pages for each dataset outside the budget | `unit/test_session_pages::test_decoded_pages_of_a_reading_process_do_not_grow_with_its_datasets` |
| F632 | 2 | Left of F554: a script that is process 1 and ignores SIGINT waits after its worker's failed read | `libraries/test_service_limits::test_process_1_that_ignores_interrupts_is_ended` |
| F633 | 2 | Left of F543: a task that ignores the status of its refused container succeeds | `integration/test_stale_tasks::test_ignored_refusal_of_a_container_fails_the_task` |
| F634 | 2 | Left of N27: the target of a symlink in a task's URL is not recorded | `integration/test_stale_tasks::test_task_is_stale_if_its_url_is_a_symlink_to_a_changed_file` |
| F635 | 2 | Left of F552: obstore's pickle loses the endpoint. MinIO refuses the bucket's name, but a store that answers 404 gives fill values | None |
| F636 | 2 | Left of F90: a mount server's loop with I/O is not detected, and a sleeping one is killed only after 10 stall timeouts | None |
| F637 | 2 | Left of F540: a killed run's results are published if they were moved from their lock file, or their parent was read-only | None |
| F638 | 2 | Left of N7: through the gateway, a standing worker's client without retries can return fill values before its run is killed | None |
| [F723](bug-F723-file-list-imports-failed-results.md) | 2 | `--files-from` imports a failed run's results | `integration/test_import_archives::test_listed_results_of_a_failed_run_are_not_imported` |
| [K14](bug-K14-memory-kills.md) | 2 | In 256 MiB, a run that has read under 20 MiB has up to 20 MiB less room than in 0.2.0, and a very fast allocation can outrun the cache | `integration/test_memory_pressure::test_allocation_fits_a_small_worker_without_the_agent_reacting` |
| N8 | 2 | An outside use through a read-only or noatime bind mount is not detected (from another /tmp: as a local copy) | `integration/test_outside_limits::test_outside_use_through_a_read_only_bind_mount_fails_the_run` |
| [N10](bug-N10-daemon-loses-its-writes.md) | 2 | A daemon with no output file open and no {results} argument is still killed at once, with status 0 (contract 2); with such an argument it is now a job | `integration/test_background_processes::test_kill_of_a_daemon_that_would_write_later_fails_the_run` |
| N11 | 2 | The process that stops `pinch mount` loses later stores to its mappings | `integration/test_outside_limits::test_process_that_stops_the_mount_loses_no_later_write_to_its_mapping` |
| [N14](bug-N14-unmapped-pages.md) | 2 | Unmapped pages now leave 2 s after a file's last fault, but stay outside the budget until then | `integration/test_scans::test_page_cache_is_within_the_budget_just_after_a_read` |
| [N16](bug-N16-large-allocation.md) | 2 | The disk tier does not yield to one large `fallocate` or to a quota | `integration/test_scratch_faults::test_one_large_allocation_gets_the_space_of_the_cache` |
| [N21](bug-N21-serve-answers-other-users.md) | 2 | Without TLS, `pinch serve` now refuses other users. A presigned URL still reveals the secret | `integration/test_gateway_protocols::test_presigned_url_does_not_reveal_the_secret` |
| [F116](bug-F116-full-disk-blocks-recovery.md) | 3 | After a crash of all replicas, they wait if another program fills the space that the recovery has freed | None |
| [F118](bug-F118-restore-revives-ended-runs.md), [F159](bug-F159-cut-off-publisher-stays-registered.md) | 3 | `delete` needs `--force` for 30 days after a restore, or after a run that could not report its end | `faults/test_restore_faults::test_version_can_be_deleted_after_a_run_that_was_cut_off_at_its_end` |
| [F185](bug-F185-page-allowance-disables-lookahead.md) | 3 | Lookahead hardly prefetches paths if the manifest exceeds the cache's share | `unit/test_session_pages::test_lookahead_gets_an_evicted_page_that_a_guess_does_not` |
| [F255](bug-F255-exec-differs.md) | 3 | An ignored SIGPIPE or SIGXFSZ is reset, since Python overwrites it first | `integration/test_launcher_transparency::test_analysis_inherits_an_ignored_sigpipe` |
| [F417](bug-F417-no-prediction-with-small-budget.md) | 3 | Below 512 MiB, lookahead never starts with a budget under 48 MiB | `unit/test_memory_pressure::test_prediction_process_has_room_beside_a_small_tier_below_512_mib` |
| [F431](bug-F431-overtaking-threads.md) | 3 | Lookahead loses threads that always overtake each other | `unit/test_lookahead::test_pool_whose_threads_always_overtake_each_other_is_forecast` |
| [F580](bug-F580-partial-region.md) | 3 | Random reads of a file that does not fit fill the cache once | `unit/test_miss_price::test_random_reads_of_a_file_that_does_not_fit_fetch_little_more_than_they_need` |
| [F606](bug-F606-dead-mount-blocks-private-runs.md) | 3 | A killed run without a namespace blocks an ordinary user's private runs of that version | None |
| [F628](bug-F628-table-with-gaps.md) | 3 | Lookahead does not follow an ascending table with gaps | `unit/test_lookahead_stacks::test_table_with_gaps_is_followed` |
| [F629](bug-F629-damaged-hdf5-result.md) | 3 | A result file so damaged that libhdf5 crashes or loops (9 of 1,400 fuzzed files) ends or blocks its save or task. The check of references caused it | None |
| [F631](bug-F631-fetch-limit-is-exceeded.md) | 3 | With readahead, a run can read up to a quarter more than `--max-fetch` | None |
| F639 | 3 | Left of F516: a committed task still takes 56 bytes, the first start on a year of 0.3.0's tasks takes 1,252 MiB, and a join's steps have a fixed timeout | None |
| [F722](bug-F722-port-check-fails-run.md) | 3 | A port check of the gateway gives 69 to a run that has read a Zarr 2 array through aiohttp | None |
| [K19](bug-K19-study-start.md) | 3 | A start of 1,500 runs has a median stall of up to 8.3 s at 20 ms | None |
| [K23](bug-K23-two-replicas-without-quorum.md) | 3 | A replica that crashes while another is down waits for that one | `faults/test_replica_restart::test_majority_serves_after_a_crash_while_the_third_replica_is_down` |
| [K24](bug-K24-wrong-clock.md) | 3 | A node that has not reached two replicas since its start judges the expiry of tokens by its own clock | None |
| [K28](bug-K28-background-fetch-count.md) | 3 | Refetches are announced, but have no bound | `integration/test_worker_limits::test_max_fetch_bounds_refetches` |
| [K32](bug-K32-identical-runs.md) | 3 | A run is refused as identical although a file whose path it computes has changed | `integration/test_identical_runs::test_run_with_an_input_that_no_argument_names_is_admitted` |
| [N3](bug-N3-three-copies.md) | 3 | With three copies, chunks with one copy get no priority after two empty restarts, and a dead machine makes the status undercount. The drain that never ended is fixed | None |
| N4 | 3 | A node with readers repairs at 24 MiB/s, and the chunks that an append waits for have no priority | None |
| N5 | 3 | In a full node's groups, a lost chunk fails a run only at the stall timeout. Repair no longer makes a third copy | `faults/test_full_disks::test_lost_chunk_beside_a_full_node_fails_a_read_before_the_timeout` |
| N6 | 3 | A reader of a hot chunk can direct other workers to any address. Certificates never expire, and replacing a key stops the cluster | None |
| N13 | 3 | The mount has no extended attributes, `O_TMPFILE`, special files or hard links to the version's files | `integration/test_unsupported_operations::test_operation_works_as_in_a_local_copy` |
| N17 | 3 | Random rows and sparse sweeps transfer several times their bytes | None |
| N18 | 3 | Simulated, a known sequence fetches 1.19 to 1.34 times Belady's bytes | None |
| N24 | 3 | After a notebook's interrupt, Zarr's threads stay in their reads | `libraries/test_service_limits::test_zarr_reads_again_after_an_interrupted_read` |
| N26 | 3 | Under pytest's capture, a script's failure does not name the chunk. Skipping `finally` is rule 10 | `libraries/test_service_limits::test_failed_read_under_pytest_names_the_chunk` |
| [N29](bug-N29-memory-of-a-save.md) | 3 | 100,000 files now fit in 256 MiB (publish 148, save 241), but a save's and a commit's memory still grows with the file count. No xfail: none is quick | None |
| [N30](bug-N30-changed-file-cannot-be-saved.md) | 3 | A run that renames or patches a file of the version cannot be saved. A changed mode or time now can | `integration/test_save::test_renamed_or_patched_file_is_saved` |
| N32 | 3 | 375 admissions a second saturate replicas with one CPU each | None |
| N33 | 3 | Users do not get equal shares of a saturated link or disk | None |
| [N34](bug-N34-spills-are-due.md) | 3 | Just after a read, a small worker's tier can hold 14 MiB, so the 184 MiB case still fails now and then | `integration/test_memory_pressure::test_allocation_fits_a_small_worker_while_spills_are_due` |
| [N36](bug-N36-checker-gaps.md) | 3 | Fixed: an unconfirmed revocation needs a fault of the named node. Open: an upgrade's restart has no load | None |
| N37 | 3 | Fixed: herds of 40, cached pages, private mounts, nested failures, killed jobs. Open: power loss, proxies, libraries | None |
| N38 | 3 | Under Python 3.14, two unit tests of lookahead have too many misses: ZIP members by name, and inner sequences in a process pool. CI does not run them there | None |

## Limits

No fix is possible, the contracts decide the behaviour, or the test shows the same without Pinch. [The page on semantics](../../docs/semantics.md#limits) states them for users.

| Bug | Rank | Limit | Test |
| --- | --- | --- | --- |
| [F235](bug-F235-other-group-finds-no-files.md) | 2 | An outsider with another ID finds no files, as in a private local directory | `integration/test_outside_limits::test_other_user_finds_no_files_in_a_private_directory` |
| [F646](bug-F646-joined-arguments.md) | 2 | A name with a space that the user typed is split by `eval` or ssh, like the local path; the refusal of a glob is fixed | `integration/test_placeholder_quoting::test_joined_arguments_split_a_typed_name_like_a_local_path` |
| F666 | 2 | s3fs's `ls`, `walk` and `find` report one entry in an empty directory, as on MinIO (a cost of F557) | `libraries/test_gateway_namespace::test_s3fs_sees_an_empty_directory_as_in_any_object_store` |
| [K25](bug-K25-gc-during-migration.md) | 2 | Reads block after a kill of the server of `pinch mount`, like hard NFS (journal/outside-limits.md) | `faults/test_standalone_mount_limits::test_killed_reader_of_a_dead_server_exits_at_the_latest_with_the_other_readers` |
| [N1](bug-N1-inherited-rot.md) | 2 | An append inherits rot that the scrub has not found. Rot can follow any hash | `faults/test_unknown_health::test_append_hashes_no_unchanged_file_and_the_scrub_finds_the_rot` |
| N9 | 2 | A container keeps an earlier --mount-path, as it keeps a replaced local directory | `integration/test_outside_limits::test_container_keeps_the_directory_that_was_bound_at_its_start` |
| [F2](bug-F2-damaged-database-wins.md) | 3 | Two faults: an operator chooses between two copies of the metadata if the third cannot | `faults/test_store_comparison::test_members_wait_and_name_a_conflict_that_the_copies_cannot_settle` |
| [F164](bug-F164-old-backup-replaces-later-survivor.md) | 3 | A backup of 820a07a records no revision, so it is refused over a disk that differs only in tags | `faults/test_restore_faults::test_later_backup_without_a_revision_is_restored_on_empty_disks_if_only_tags_differ` |
| [F210](bug-F210-listing-fails-concurrent-runs.md) | 3 | A harmless lookup equals a worker's (journal/outside-limits.md) | `integration/test_outside_use::test_outside_use_fails_and_fails_the_active_runs` |
| [F427](bug-F427-growth-before-upgrade-blocks-appends.md) | 3 | A growth that 820a07a began records no epoch of its move, so appends wait for its end | `unit/test_audit_machines::test_growth_without_a_move_epoch_counts_only_the_first_owners_as_two_copies` |
| F664 | 3 | With `{s3}`, s3fs's `client_kwargs` cannot name another endpoint (a cost of rule 24) | None |
| [F721](bug-F721-sparse-copy-of-tar.md) | 3 | A sparse copy of a tar file whose data ends in a zero needs `--sha256`: it equals an interrupted download | `integration/test_import_archives::test_intact_tar_that_was_copied_with_holes_is_imported` |
| [F724](bug-F724-mirrored-lock.md) | 3 | A mirror's leftover lock file refuses successful results until it is removed | None |
| [K9](bug-K9-reader-outlives-failed-run.md) | 3 | An outsider finds no files after the run, as after a local copy's removal | `integration/test_outside_limits::test_reader_finds_no_files_after_the_end_of_the_job_that_has_provided_them` |
| [K31](bug-K31-read-waits-forever.md) | 3 | A read of a lost chunk waits in a service: rules 4, 10 and 25 decide that | `faults/test_standalone_mount_limits::test_read_of_a_removed_chunk_waits_until_its_process_is_killed` |

## Fixed since 0.3.0

| Bug | Rank | Summary | Test |
| --- | --- | --- | --- |
| [F497](bug-F497-append-is-acknowledged-with-one-copy.md) | 1 | A commit relied on confirmations from before a node returned empty | `faults/test_outdated_confirmations::test_node_is_emptied_at_each_step` |
| [F518](bug-F518-placeholder-with-space.md) | 1 | A placeholder's value is safe in any quoting, or refused | `integration/test_placeholder_quoting::test_working_directory_may_have_any_name` |
| [F519](bug-F519-preempted-task-succeeds.md) | 1 | A signal during the wait for jobs, or during a task, turns 0 into 74 | `integration/test_run_outcome::test_signal_that_ends_a_background_job_before_it_reaches_the_launcher` |
| [F520](bug-F520-killed-writer-replaces-output.md) | 1 | A killed job or writer rejects the writes after any status | `integration/test_run_outcome::test_killed_job_rejects_the_writes_whatever_the_status` |
| [F521](bug-F521-late-failure-keeps-writes.md) | 1 | Writes are accepted only after the upload and the report | `integration/test_run_outcome::test_fault_at_each_step_of_the_end` |
| [F534](bug-F534-upload-imports-working-directory.md) | 1 | An upload executed modules of the working directory | `integration/test_process_pool::test_publish_executes_no_module_of_the_working_directory` |
| [F535](bug-F535-replaced-result.md) | 1 | A task whose result was replaced was not stale | `integration/test_study_model::test_changed_result_is_stale_until_its_files_return` |
| [F536](bug-F536-nwb-link-is-broken.md) | 1 | A committed NWB file lost its linked data | `libraries/test_saved_references::test_saved_reference_gives_the_value_of_the_run` |
| [F537](bug-F537-virtual-source-in-results.md) | 1 | A committed virtual dataset read the worker's results directory | `libraries/test_saved_references::test_task_with_a_broken_reference_fails_and_keeps_its_results` |
| [F538](bug-F538-relative-source-is-omitted.md) | 1 | A save into another dataset omitted a relative virtual source | `libraries/test_saved_references::test_saved_reference_gives_the_value_of_the_run` |
| [F539](bug-F539-saved-directory-keeps-mtime.md) | 1 | A saved or committed directory kept its old mtime | `integration/test_save_metadata::test_successive_saves_have_the_times_and_modes_of_a_local_copy` |
| [F552](bug-F552-s3-endpoint-is-lost-or-overridden.md) | 1 | A pickled s3fs store lost the gateway's endpoint | `libraries/test_standing_workers::test_pickled_store_keeps_the_endpoint_of_s3` |
| [F553](bug-F553-s3-listing-ignores-spelling.md) | 1 | An S3 prefix with `//` listed nothing | `libraries/test_gateway_namespace::test_interface_has_the_local_files` |
| [F554](bug-F554-process-1-survives-failed-read.md) | 1 | A script that is process 1 survived its worker's failed read | `libraries/test_unreported_failures::test_script_that_is_process_1_is_ended` |
| [F566](bug-F566-write-beside-mapping.md) | 1 | Writable handles of a version's files have direct I/O, and the server keeps mapped pages coherent; direct I/O needs Linux 6.9 | `integration/test_page_coherence::test_write_in_flight_survives_new_mappings_and_stores` |
| [F640](bug-F640-warning-signal-truncates-job.md) | 1 | Any of the job's signals during the wait gives 74 | `integration/test_run_outcome::test_signal_that_ends_a_background_job_before_it_reaches_the_launcher` |
| [N7](bug-N7-standing-worker-returns-fill-values.md) | 1 | A standing worker under `pinch run` returned fill values. That it does not see another run's writes is rule 1 | `libraries/test_standing_workers` |
| [N19](bug-N19-serve-reports-nothing.md) | 1 | `pinch serve` exits with 69 after abandoned or interrupted requests. A disconnected client gets fill values after the stop, as from nginx | `libraries/test_served_clients` |
| [F90](bug-F90-process-limits.md) | 2 | A run hung if its agent or gateway spun with I/O | `integration/test_hung_helpers::test_run_ends_if_its_agent_spins_with_writes` |
| [F219](bug-F219-revocation-misses-nodes.md) | 2 | An isolated storage node served a revoked token without a bound. One that cannot tell its partition from an outage still does, and `revoke` names it | `faults/test_revocation_faults::test_storage_nodes_serve_through_an_outage_only_as_a_majority` |
| [F288](bug-F288-tar-with-zero-tail.md) | 2 | A sparse, interrupted download of a tar file was imported (a short tail of written zeros remains a limit, as with `tar`) | `integration/test_import_archives::test_interrupted_download_into_a_sparse_file_is_refused` |
| [F445](bug-F445-saved-virtual-dataset-gives-fill-values.md) | 2 | A publish accepted a reference to a mount path | `libraries/test_saved_references::test_publish_refuses_a_reference_to_a_path_of_pinch_each_time` |
| [F498](bug-F498-old-release-collects-task-results.md) | 2 | An earlier release started on later data, and collected the results of tasks | `compatibility/test_fixtures::test_stored_data_opens_whole` |
| [F499](bug-F499-full-machine.md) | 2 | a full machine is not copied to a new one | `unit/test_migration::test_groups_of_one_full_machine_migrate_to_a_second_machine` |
| [F500](bug-F500-added-node-fills.md) | 2 | a node that is added to a full cluster fills too | `unit/test_migration::test_migration_ends_in_a_nearly_full_cluster` |
| [F501](bug-F501-lost-disk-leaves-cluster-full.md) | 2 | a lost disk leaves the cluster full after its replacement | `faults/test_full_disks::test_cluster_that_a_repair_has_filled_recovers_with_a_new_disk` |
| [F502](bug-F502-cancelled-drain.md) | 2 | a cancelled drain fills every disk | `unit/test_migration::test_cancelled_drain_restores_the_homes` |
| [F503](bug-F503-growth-stalls.md) | 2 | the growth of a full cluster stalls | `unit/test_migration::test_migration_ends_in_a_nearly_full_cluster` |
| [F504](bug-F504-three-copies-free-nothing.md) | 2 | with three copies, added nodes free no space | `faults/test_full_disks::test_added_nodes_relieve_a_cluster_whose_disks_have_filled_in_turn` |
| [F505](bug-F505-slow-node-blocks-appends.md) | 2 | A node that answered late failed every append | `faults/test_late_nodes::test_append_waits_for_a_node_that_misses_every_probe` |
| [F506](bug-F505-slow-node-blocks-appends.md) | 2 | An append failed when a bypass expired before its commit | `faults/test_late_nodes::test_append_reports_a_node_again_after_its_avoidance_has_expired` |
| [F507](bug-F507-lagging-replica-serves-revoked-token.md) | 2 | A replica outside the quorum served a revoked token | `faults/test_revocation_faults::test_replica_outside_the_quorum_serves_no_revoked_token` |
| [F508](bug-F508-restore-fails-running-task.md) | 2 | A restore failed running tasks, and a commit saved their earlier results | `faults/test_study_faults::test_newest_attempt_of_each_task_continues_through_a_restore` |
| [F514](bug-F514-publish-during-study-start-stalls-cluster.md) | 2 | Appends during a study start stalled all metadata | `unit/test_catalog_snapshots::test_concurrent_requests_read_each_version_once` |
| [F515](bug-F515-study-start-fails-tasks.md) | 2 | A large study start failed admitted tasks with 69 | `unit/test_study_registry::test_concurrent_starts_renewals_and_ends_share_transactions` |
| [F516](bug-F516-task-records-outgrow-replicas.md) | 2 | The records of committed tasks outgrew the replicas, and backups timed out | `faults/test_large_catalog::test_committed_tasks_are_packed_and_survive_a_restore` |
| [F517](bug-F517-repair-stops-above-7700-datasets.md) | 2 | Repair stopped above about 7,700 datasets | `faults/test_repair_of_many_datasets::test_group_with_chunks_of_8200_datasets_is_repaired` |
| [F522](bug-F522-killed-inner-run.md) | 2 | An inner run without an outcome rejects the shared writes | `integration/test_run_outcome::test_inner_run_without_an_outcome` |
| [F523](bug-F523-inner-run-under-mount-path.md) | 2 | An inner run uses an enclosing --mount-path; an inner --with is read-only (with namespaces) | `integration/test_nested_runs::test_run_of_the_same_version_uses_the_enclosing_mount_path` |
| [F524](bug-F524-mapped-write-mtime.md) | 2 | A `stat` writes back a mapping's dirty pages first | `integration/test_page_coherence::test_store_through_a_mapping_changes_the_mtime_once` |
| [F525](bug-F525-kill-of-inner-run-hangs.md) | 2 | Killing an inner run no longer waits for its stopped mount server | `integration/test_nested_runs::test_kill_of_an_inner_run_that_writes_to_its_own_mount_does_not_hang` |
| [F526](bug-F526-exiting-daemon-fails-task.md) | 2 | A daemon that writes is awaited like a job | `integration/test_run_outcome::test_daemon_that_writes_is_awaited` |
| [F527](bug-F527-quadratic-placeholder-search.md) | 2 | The search for placeholders is linear | `unit/test_placeholder::test_work_is_linear_in_the_argument_count` |
| [F528](bug-F528-mpi-ranks-in-sibling-namespaces.md) | 2 | A user's concurrent runs share one user namespace | `integration/test_default_paths::test_concurrent_runs_of_a_user_reach_each_other_s_processes` |
| [F529](bug-F529-ambient-capability.md) | 2 | An ambient capability no longer disables namespaces | `integration/test_default_paths::test_user_with_an_ambient_capability_has_namespaces` |
| [F540](bug-F540-killed-results-are-published.md) | 2 | A publish accepted a killed or live run's results | `integration/test_run_outcome::test_results_of_a_live_or_killed_run_are_published_only_by_itself_or_on_request` |
| [F541](bug-F541-region-under-another-fill-value.md) | 2 | A region was saved under another fill value or unit | `integration/test_save_array_encodings::test_encodings_are_compared_by_meaning` |
| [F542](bug-F542-commit-undoes-deletion.md) | 2 | A commit restored a file that a save had deleted | `integration/test_study_model::test_commit_does_not_undo_a_deletion` |
| [F543](bug-F543-reads-outside-a-task-are-not-recorded.md) | 2 | A task's container read unrecorded | `integration/test_stale_tasks::test_container_with_the_variables_of_a_task_cannot_use_a_dataset` |
| [F544](bug-F544-killed-publish-provenance.md) | 2 | A publish after a killed one reverted provenance | `integration/test_study_model::test_publish_takes_provenance_from_the_latest_version` |
| [F545](bug-F545-pool-deadlock.md) | 2 | An error during an upload deadlocked the process pool | `integration/test_process_pool::test_pool_ends_although_a_process_has_sent_part_of_a_result` |
| [F546](bug-F546-removed-task-returns.md) | 2 | A removed nested task returned | `integration/test_study_model::test_removed_task_does_not_return_below_a_new_one` |
| [F555](bug-F552-s3-endpoint-is-lost-or-overridden.md) | 2 | The clients' variables and files redirected `{s3}` | `libraries/test_gateway_namespace::test_interface_has_the_local_files` |
| [F556](bug-F556-gateway-keys-follow-locale.md) | 2 | Keys of imports, exports and the gateway followed the locale | `libraries/test_gateway_namespace::test_interface_has_the_local_files` |
| [F557](bug-F557-empty-directory-is-absent-in-s3.md) | 2 | Empty directories were absent through `{s3}`. Recursive listings still omit them | `libraries/test_gateway_namespace::test_interface_has_the_local_files` |
| [F558](bug-F558-listed-object-is-dropped.md) | 2 | `--files-from` dropped an object that is named like a directory | `integration/test_bucket_export::test_listed_object_that_is_named_like_a_directory_is_refused` |
| [F559](bug-F559-unread-data-fails-gateway-runs.md) | 2 | Unread data of open-ended ranges counted towards `--max-fetch` | `integration/test_gateway_runs::test_unread_data_does_not_count_as_read` |
| [F560](bug-F559-unread-data-fails-gateway-runs.md) | 2 | A seek after a complete read gave 69 | `integration/test_gateway_runs::test_client_may_leave_a_body_unless_it_has_waited` |
| [F561](bug-F559-unread-data-fails-gateway-runs.md) | 2 | Open responses exhausted the gateway's memory | `integration/test_gateway_runs::test_open_responses_hold_bounded_memory` |
| [F562](bug-F562-zip-import-is-quadratic.md) | 2 | A zip import was quadratic | `integration/test_import_archives::test_archive_is_downloaded_once_or_twice` |
| [F563](bug-F563-chunk-for-each-member.md) | 2 | An archive's import fetched 8 MiB for each unsorted member | `integration/test_import_archives::test_archive_is_downloaded_once_or_twice` |
| [F567](bug-F567-conda-read-flags.md) | 2 | Reads with RWF_NOWAIT go through one function | `integration/test_small_worker::test_two_passes_in_256_mib` |
| [F568](bug-F568-epochs-fetch-storm.md) | 2 | Speculation gets only the slots that the working set leaves | `unit/test_working_set::test_overlong_plans_cause_no_second_fetch` |
| [F569](bug-F569-hung-scratch-device.md) | 2 | The disk tier leaves about a fifth of the memory limit unwritten at most | `unit/test_disk_copier::test_hung_writeback_stops_further_writes_to_the_page_cache` |
| [F570](bug-F570-mount-server-threads.md) | 2 | The mount server's threads follow the memory limit, and end when idle | `unit/test_mount_threads::test_threads_follow_the_memory_limit_and_end_when_idle` |
| [F571](bug-F571-agent-memory-for-each-file.md) | 2 | Small files share the entries of the limit's block sets | `unit/test_block_set::test_small_file_takes_a_few_bytes` |
| [F572](bug-F572-untouched-readahead.md) | 2 | Blocks that may be untouched make no read stall | `unit/test_block_set::test_untouched_readahead_stalls_no_read_and_the_excess_is_bounded` |
| [F581](bug-F581-s3fs-has-no-bound.md) | 2 | s3fs had no lower bound | `integration/test_bucket_export::test_old_s3fs_is_refused_with_the_remedy` |
| [F582](bug-F497-append-is-acknowledged-with-one-copy.md) | 2 | So did a retried or delayed commit request | `faults/test_outdated_confirmations::test_node_is_emptied_while_the_commit_request_is_delayed` |
| [F583](bug-F583-corrupt-disk-hangs-unrelated-appends.md) | 2 | Recurring damage or a crash loop on one node hung all appends | `faults/test_late_nodes::test_node_that_crashes_before_every_commit_is_replaced` |
| [F584](bug-F584-remove-damaged-removes-intact-files.md) | 2 | `--remove-damaged` removed intact files when dead nodes returned | `unit/test_incomplete_audit::test_loss_is_not_final_while_a_holder_that_answers_still_counts_as_dead` |
| [F601](bug-F601-xfs-preallocation.md) | 2 | A buffered write never extends the scratch file | `unit/test_disk_copier::test_buffered_write_never_extends_the_file` |
| [F602](bug-F602-dask-worker-of-script-hangs.md) | 2 | A script hung if its `dask worker` shared its failed agent | `libraries/test_unreported_failures::test_failure_of_a_dask_worker_ends_the_script_whose_agent_it_uses` |
| [F603](bug-F603-srun-step-outlives-run.md) | 2 | An srun step ends with its run | `integration/test_slurm::test_step_that_the_run_has_started_ends_with_it` |
| [F604](bug-F604-sigint-kills-shared-agent.md) | 2 | SIGINT ends a shared agent only once it has no run | `integration/test_shared_agent::test_sigint_leaves_the_agent_to_its_runs` |
| [F605](bug-F605-interrupt-without-root.md) | 2 | Ctrl-C ends an ordinary user's script | `integration/test_launcher_transparency::test_interrupt_ends_the_shell_script_of_a_user` |
| [F607](bug-F607-change-of-user-in-a-run.md) | 2 | Root's analysis finds its files after a change of user | `integration/test_default_paths::test_only_the_run_s_own_process_reads_the_default_path_as_another_user` |
| [F621](bug-F621-backup-of-outdated-disks-loses-versions.md) | 2 | A backup of outdated disks got the current date | `faults/test_awaited_restore::test_outdated_catalog_does_not_catch_up_with_the_epoch_of_the_nodes` |
| [F622](bug-F622-large-publish-never-commits-during-drain.md) | 2 | A publish of millions of changed files never committed during a migration | `faults/test_late_nodes::test_comparison_is_not_repeated_for_each_new_epoch` |
| [F623](bug-F623-revocation-on-outdated-disks-is-undone.md) | 2 | Revocations and tags were acknowledged on outdated disks | `faults/test_awaited_restore::test_outdated_catalog_does_not_catch_up_with_the_epoch_of_the_nodes` |
| [F624](bug-F624-import-of-failed-results.md) | 2 | An import published a failed run's results | `integration/test_bucket_export::test_results_of_a_failed_or_killed_run_are_not_imported` |
| [F630](bug-F576-descriptor-limit.md) | 2 | A mount server that exited or was killed during its own OPEN hung the run | `integration/test_hung_helpers::test_run_ends_if_its_server_is_killed_during_its_own_open` |
| [F641](bug-F641-report-truncates-shared-log.md) | 2 | A task no longer truncates a shared report file (unreleased regression) | `integration/test_run_outcome::test_task_keeps_what_others_append_to_the_file_of_its_report` |
| [F642](bug-F642-daemon-between-two-files.md) | 2 | A daemon that was seen writing stays awaited (unreleased regression) | `integration/test_run_outcome::test_daemon_that_writes_is_awaited` |
| [F643](bug-F643-tar-header-as-user-block.md) | 2 | A tar file of HDF5 files failed a task (regression of this round) | `libraries/test_saved_references::test_tar_header_is_no_user_block` |
| [F644](bug-F644-symlink-to-killed-results.md) | 2 | A publish refuses a symlink to unfinished results | `integration/test_run_outcome::test_results_of_a_live_or_killed_run_are_published_only_by_itself_or_on_request` |
| [F648](bug-F648-reference-names-private-symlink.md) | 2 | A file that names a placeholder's symlink is refused (unreleased regression) | `integration/test_placeholder_quoting::test_file_that_names_a_placeholder_s_symlink_is_refused` |
| [F649](bug-F649-killed-inner-run-in-results.md) | 2 | A killed inner run fails an enclosing run that has any output | `integration/test_run_outcome::test_killed_inner_run_that_writes_to_the_enclosing_results` |
| [F661](bug-F661-stat-deadlock.md) | 2 | No request thread waits for other requests (regression of F524's fix) | `integration/test_process_limits::test_concurrent_stats_and_writes_of_a_mapped_file_fit_the_process_limit` |
| [F662](bug-N7-standing-worker-returns-fill-values.md) | 2 | Concurrent S3 retries ended a standing worker's run (never released) | `libraries/test_standing_workers::test_worker_is_ended_only_if_its_sdk_gives_up` |
| [F680](bug-F680-loss-of-one-of-two-machines-fails-running-jobs.md) | 2 | The lease of F219 failed all jobs after the loss of one of two machines (never released) | `faults/test_revocation_faults::test_last_machine_serves_if_it_has_a_replica_and_every_chunk` |
| [F682](bug-F682-commits-block-probes-of-busy-nodes.md) | 2 | The check of F497 blocked the probes of busy nodes (never released) | `faults/test_late_nodes::test_commit_does_not_queue_behind_the_writes_of_a_busy_node` |
| [F720](bug-F720-limit-of-one-run-binds-others.md) | 2 | One run's `ulimit -u` bound the user's other runs (never released) | `integration/test_default_paths::test_runs_with_different_process_limits_share_no_user_namespace` |
| [F741](bug-F508-restore-fails-running-task.md) | 2 | The fix of F508 revived a superseded attempt (never released) | `faults/test_study_faults::test_restore_revives_no_refused_attempt_and_a_discard_fails_no_other` |
| [F743](bug-F743-discard-omits-running-tasks.md) | 2 | A discard of all tasks after a restore omitted the running ones (never released) | `faults/test_study_faults::test_discard_of_all_tasks_after_a_restore_includes_the_running_ones` |
| [N2](bug-F507-lagging-replica-serves-revoked-token.md) | 2 | Empty replicas accepted a revoked `admin` token before the restore | `faults/test_revocation_faults::test_empty_replica_refuses_a_revoked_admin_token_before_the_restore` |
| [N12](bug-N12-job-control.md) | 2 | A command in its own process group reads the terminal (not in a study's task), and a stop returns the prompt | `integration/test_launcher_transparency::test_command_in_its_own_process_group_reads_the_terminal` |
| [N15](bug-N15-page-cache-outside-budget.md) | 2 | A buffered mount's pages count in the page budget, and writable handles have direct I/O | `integration/test_scans::test_page_cache_is_within_the_budget_just_after_a_read` |
| [N20](bug-N20-timeout-before-request.md) | 2 | A timeout between connection and request gave fill values. One before the connection does so with nginx too | `libraries/test_gateway_timeouts::test_timeout_between_connection_and_request_fails_the_run` |
| [N22](bug-N22-caught-refusal-omits-data.md) | 2 | A caught refusal omitted data | `libraries/test_numbered_versions::test_caught_refusal_of_another_version_fails_the_run` |
| [N27](bug-F543-reads-outside-a-task-are-not-recorded.md) | 2 | A job that opened a task's `{url}` did not make it stale | `integration/test_stale_tasks::test_tasks_are_stale_if_a_path_that_they_used_differs` |
| [F509](bug-F505-slow-node-blocks-appends.md) | 3 | One unreachable machine with two nodes failed a publish | `faults/test_late_nodes::test_publish_bypasses_all_nodes_of_an_unreachable_machine` |
| [F510](bug-F505-slow-node-blocks-appends.md) | 3 | A large disk was avoided as slow | `unit/test_stragglers::test_large_disk_is_compared_by_its_share_or_with_another_large_one` |
| [F511](bug-F511-third-copies-during-growth.md) | 3 | third copies that do not fit are accepted during growth | `faults/test_full_disks::test_third_copies_are_refused_if_they_do_not_fit_after_a_migration` |
| [F512](bug-F512-node-token-reads-traces.md) | 3 | A `node` token read traces | `integration/test_authorization` |
| [F513](bug-F513-delete-removes-the-base-of-a-publish.md) | 3 | `delete` removed the base of a running publish or save | `integration/test_deleted_base::test_base_is_kept_until_the_publish_ends` |
| [F530](bug-F530-lost-chunk-of-command.md) | 3 | A lost chunk of the command gives 69 | `integration/test_failure_propagation::test_command_whose_own_chunk_is_unreadable_gives_69` |
| [F531](bug-F531-closed-output-gives-no-eof.md) | 3 | The caller sees the streams that the analysis closes | `integration/test_launcher_transparency::test_caller_sees_the_streams_that_the_analysis_closes` |
| [F532](bug-F532-flock-of-results.md) | 3 | `flock {results}` works | `integration/test_results_directory::test_analysis_can_lock_the_directory_that_other_commands_cannot_use` |
| [F533](bug-F533-reader-descriptor.md) | 3 | Every release closes a patch's unused descriptor | `integration/test_page_coherence::test_reader_of_a_patched_file_leaves_no_descriptor` |
| [F547](bug-F547-refusal-supersedes-lost-attempt.md) | 3 | A refused run superseded a lost attempt | `faults/test_study_faults::test_refused_run_supersedes_no_lost_attempt` |
| [F548](bug-F548-superseded-results-are-saved.md) | 3 | A superseded attempt's directory records 74 | `integration/test_run_outcome::test_superseded_attempt` |
| [F549](bug-F549-continued-output-inputs.md) | 3 | Results name the inputs of a continued output directory | `integration/test_run_outcome::test_results_name_the_inputs_of_a_continued_output_directory` |
| [F550](bug-F550-saved-directory-mode.md) | 3 | A directory's mode 0555 was saved as 0755 | `integration/test_save_metadata::test_successive_saves_have_the_times_and_modes_of_a_local_copy` |
| [F551](bug-F551-repeated-save-adds-a-version.md) | 3 | A repeated save into a shared array added a version | `integration/test_save_metadata::test_tasks_that_share_an_array_never_lower_its_time_and_repeat_no_version` |
| [F564](bug-F564-emptied-directory-has-no-marker.md) | 3 | `export --delete` omitted an emptied directory | `integration/test_bucket_export::test_directory_that_loses_its_last_object_gets_a_marker` |
| [F565](bug-F565-lost-completion.md) | 3 | A lost response to CompleteMultipartUpload failed an export | `integration/test_bucket_export::test_lost_response_to_the_completion_of_an_upload_is_no_failure` |
| [F573](bug-F573-renamed-directory-scan.md) | 3 | Readahead follows renamed directories | `integration/test_scans::test_pages_of_a_read_file_do_not_stay` |
| [F574](bug-F574-pages-after-close.md) | 3 | Every page of a version's file is dropped at its last close | `integration/test_scans::test_pages_of_a_read_file_do_not_stay` |
| [F575](bug-F575-ignored-sigchld.md) | 3 | The agent resets SIGCHLD | `integration/test_process_limits::test_agent_does_not_inherit_an_ignored_sigchld` |
| [F576](bug-F576-descriptor-limit.md) | 3 | Readahead's descriptors follow the limit | `integration/test_process_limits::test_many_mapped_files_fit_the_descriptor_limit` |
| [F577](bug-F577-minimum-memory.md) | 3 | A run needs a memory limit of 64 MiB | `integration/test_process_limits::test_run_that_cannot_fit_is_refused` |
| [F578](bug-F578-slurm-rss-sum.md) | 3 | Without a cgroup, the headroom follows the RSS sum of the Slurm step | `integration/test_batch_jobs::test_headroom_of_a_slurm_step_counts_the_rss_of_all_its_processes` |
| [F579](bug-F579-exclusive-job.md) | 3 | Only requested tasks divide a job's memory | `integration/test_batch_jobs::test_tasks_of_a_job_share_its_memory` |
| [F600](bug-F600-new-file-mtime.md) | 3 | New entries and writes use one clock | `integration/test_page_coherence::test_new_entry_is_not_older_than_an_earlier_write` |
| [F620](bug-F620-join-leaves-data-of-previous-user-id.md) | 3 | `node join` left chunks with a previous user ID | `integration/test_node_provisioning::test_join_gives_all_files_of_an_earlier_user_id_to_the_nodes_user` |
| [F625](bug-F620-join-leaves-data-of-previous-user-id.md) | 3 | A killed `cluster up` left nodes that no command knew | `integration/test_node_provisioning::test_up_that_is_killed_before_it_records_a_node_can_be_repeated` |
| [F626](bug-F620-join-leaves-data-of-previous-user-id.md) | 3 | The upgrade steps left a node's unit on the old environment | None |
| [F627](bug-F620-join-leaves-data-of-previous-user-id.md) | 3 | `token revoke --user ""` revoked all tokens without a user | `integration/test_node_provisioning::test_revocation_of_an_empty_user_is_refused` |
| [F645](bug-F645-ignored-interrupt-fails-task.md) | 3 | A SIGINT that all processes ignore fails no task (unreleased regression) | `integration/test_run_outcome::test_ignored_interrupt_fails_a_task_only_if_its_analysis_handles_it` |
| [F647](bug-F647-published-output-modes.md) | 3 | A published output directory had other modes than its run | `integration/test_save_metadata::test_published_output_directory_has_the_modes_of_its_run` |
| [F650](bug-F650-task-refers-to-its-study.md) | 3 | A task could not refer to a file of the study that it had read (regression of this round) | `libraries/test_saved_references::test_task_may_refer_to_a_file_of_the_study_that_it_has_read` |
| [F651](bug-F651-appended-output-keeps-mtime.md) | 3 | An appended output directory kept a directory's mtime | `integration/test_save_metadata::test_appended_output_directory_renews_the_directories_that_its_run_has_changed` |
| [F663](bug-F663-slow-stat.md) | 3 | A `stat` counts dirty pages instead of writing them; SQLite on a new file is still about 5 times slower than at 2fda4512 | `integration/test_page_coherence::test_repeated_stats_leave_a_mapping_dirty` |
| [F665](bug-N7-standing-worker-returns-fill-values.md) | 3 | An argument made a process a standing worker (never released) | `libraries/test_standing_workers::test_only_the_program_makes_a_process_a_worker` |
| [F667](bug-F667-utime-after-store.md) | 3 | `utime` writes back earlier stores first | `integration/test_page_coherence::test_store_through_a_mapping_changes_the_mtime_once` |
| [F681](bug-F681-third-copies-deleted.md) | 3 | With three copies and two machines, third copies were deleted (never released) | `unit/test_migration::test_drain_with_two_of_three_copies_ends_unless_it_removes_an_independent_one` |
| [F740](bug-F740-report-of-packed-study-has-no-durations.md) | 3 | The report of a packed study had no durations (a regression of F516, in no release) | `unit/test_task_packs::test_packed_study_answers_like_an_unpacked_one` |
| [F742](bug-F508-restore-fails-running-task.md) | 3 | A discard after a restore failed other running tasks | `faults/test_study_faults::test_restore_revives_no_refused_attempt_and_a_discard_fails_no_other` |
| [N23](bug-N23-cancellation-gives-69.md) | 3 | Polars's `head` gave 69. Limits (safe refusals): LRUStoreCache, fsspec's retries and unusual names over `{http}` | `integration/test_gateway_runs::test_polars_may_cancel_a_request_soon` |
| [N25](bug-N25-restarted-dask-worker-keeps-version.md) | 3 | `client.restart()` kept a dask worker's version | `libraries/test_standing_workers::test_run_of_a_nanny_lasts_until_all_of_its_workers_are_restarted` |
| [N28](bug-N28-status-ignores-uncommitted-results.md) | 3 | The status stayed healthy after the loss of a chunk of an uncommitted result | `faults/test_study_faults::test_status_reports_a_lost_chunk_of_an_uncommitted_result` |
| [N31](bug-N31-traceback-after-the-result.md) | 3 | A signal after a command's result printed a traceback | `integration/test_command_exit::test_signal_during_the_exit_handlers_prints_no_traceback` |
| [N35](bug-N35-checker-test-timeout.md) | 3 | The checker's test is split by phase, and a single pass no longer repeats clients on busy CPUs | `faults/test_checker` |
| N39 | 3 | This index was stale | None |

## Closed by 0.3.0

433 bugs were closed at 0.2.0 (9fa215b), whose version of this page lists them. These were closed after it.

### Not Pinch's

Each test shows the same without Pinch.

| Bug | Case | Test |
| --- | --- | --- |
| K5 | A tmpfs file is written through `mmap` during its copy | `integration/test_publish_tmpfs::test_writer_in_step_with_the_reads_tears_a_local_copy_as_it_tears_a_version` |
| K8, F283 | A lazy or forced unmount | `faults/test_standalone_mount_limits::test_unmount_takes_the_paths_away_as_on_a_local_disk` |
| K10 | A library takes a file object for a path | `libraries/test_linked_files::test_library_that_takes_a_file_object_for_a_path_does_so_without_pinch_too` |
| F243 | A plain fork keeps a killed script's run | `libraries/test_process_tree::test_plain_fork_keeps_the_run_of_a_killed_script_as_it_keeps_a_lock` |
| F396 | DuckDB's order of a URL's files | `libraries/test_urls::test_duckdb_expands_a_pattern_as_with_any_fsspec_file_system` |

### Impossible

The feature that guessed is gone.

| Bugs | Because | Test |
| --- | --- | --- |
| F188, F238, F239, F274, F275, F278, F323, F324, F432, F492 | [Each run has a private mount](../private-mounts.md) | `integration/test_concurrent_runs` |
| F193, F194, F253 | An outside use fails the run | `integration/test_outside_use::test_outside_use_fails_and_fails_the_active_runs` |
| F55, F279, F391, F411 | [Nothing outlives a run](../run-supervisor.md) | `integration/test_background_processes` |
| F191 | The supervisor inherits every orphan | `integration/test_failure_propagation::test_kill_of_the_launcher_ends_all_descendants_under_finite_limits` |
| K7 | [A failed read never returns](../unswallowable-failures.md) | `libraries/test_unreported_failures::test_no_exit_hides_a_failure` |
| K11, F72, F205, F328, F403, F428, F456, F469, F475 | [Text names a number](../numbered-versions.md) | `libraries/test_numbered_versions` |
| F406 | `import pinch` changes nothing | `libraries/test_inert_import::test_dask_is_unchanged_and_shares_the_result_of_a_program` |
| F40, F171, F286, F287, F310, F313, F315, F330, F444, F465, F468, F485, F487, F490 | [A save's paths are exact](../saving.md) | `integration/test_save_model`, which has a scenario for each ID |
| F37, F462 | [An export is exact](../exact-exports.md) | `integration/test_export_model` |
| K12, F176 | [No listing is parsed](../exact-imports.md) | `integration/test_import_sources::test_version_has_exactly_the_listed_files` |

### Fixed

| Bug | Was | Test |
| --- | --- | --- |
| F161 | A user with thousands of `node` tokens could not be revoked | `faults/test_restore_faults::test_user_with_thousands_of_node_tokens_is_revoked` |
| F198 | A removal committed lost chunks | `faults/test_append_faults::test_removal_from_an_earlier_base_brings_no_lost_file_back` |
| F256 | A pool hung after the mount server's death | `integration/test_mount_server::test_pool_whose_worker_gets_sigbus_ends_after_a_kill_of_the_server` |
| F316 | A tar file with a large record was refused. `--sha256` admits it | `integration/test_import_archives::test_compressed_tar_with_an_unaligned_large_record_is_imported` |
| F343 | An old output directory mixed inputs | `integration/test_output_records::test_inputs_of_an_earlier_release_must_be_stated` |
| F354 | A damaged replica answered reads | `faults/test_store_confirmation::test_damaged_member_answers_no_read_from_its_own_copy` |
| F365, F389 | A removed replacement was misread | `integration/test_output_records::test_lost_replacement_is_a_deletion_only_once_it_is_confirmed` |
| F412 | The stop of `pinch mount` cut off an inherited file | `integration/test_mount_command::test_inherited_file_stays_readable_after_the_stop` |
| F413 | A killed mount kept markers without their rows | `integration/test_mount_command::test_killed_mount_keeps_no_marker_without_its_mapped_row` |
| F495 | A node did not start on a full disk | `faults/test_full_disks::test_node_starts_with_an_empty_directory_on_a_full_disk` |
| New | `export --delete` removed later commits from a `.git` that the version has too | `integration/test_export_versions::test_delete_refuses_to_change_a_repository_that_the_version_has` |
| New | A URL with one slash, such as `file:/PATH`, was a local path | `unit/test_url_arguments` |
| New | `tar://FILE` without `::` waited for `--timeout` | `integration/test_import_archives::test_url_that_names_no_archive_is_refused` |
| New | `tar://` was refused from a web server without range requests | `integration/test_import_archives::test_archive_is_imported_from_a_server_without_ranges` |
| New | Beside a full disk, `verify` counted absent replicas, and `token revoke` advised reconnecting the node | `faults/test_full_disks` |
| New | A detached job that shared its script's agent failed once the script had ended | `libraries/test_unreported_failures::test_program_that_shares_the_agent_outlives_its_script` |

These were found since 0.2.0, and have no file.

| Was | Test |
| --- | --- |
| [F496](../closed-connections.md): a response to a closed connection logged a traceback | `unit/test_closed_connections`, `unit/test_listener` |
| [One full disk](../full-disks.md) stopped publishes and repair, and the check passed | `faults/test_full_disks` |
| An append waited for the repair of other datasets | `faults/test_append_faults::test_append_waits_only_for_the_repair_of_its_own_dataset` |
| [A destination that is a URL](../url-arguments.md) became a local directory | `integration/test_url_destinations` |
| A failed run's file was saved with another run's results | `integration/test_results_directory::test_concurrent_run_cannot_write_to_the_same_directory` |
| `publish` accepted a failed run's results | `integration/test_results_directory::test_publish_refuses_a_failed_runs_files_until_they_are_adopted` |
| The printed `save` command claimed other tasks' regions | `integration/test_save::test_printed_commands_distinguish_regions_from_a_whole_result` |
| A read-only `{results}` gave 74 | `integration/test_results_directory::test_read_only_results_are_recorded_and_an_unreadable_file_is_named` |
| After status 69, `save` recommended `publish` instead of `output adopt` | `integration/test_save::test_rejected_writes_are_saved_after_the_printed_adoption` |
| F357 returned: an append of an output directory kept the files that its run had deleted | `integration/test_publish_output_deletions` |
| After a kill of both the launcher and the supervisor, a survivor wrote into the rerun's `--mount-path`. One that clears its environment still can, as in a local directory | `integration/test_background_processes::test_rerun_is_refused_while_a_process_of_a_killed_run_could_write_to_it` |
| `save RUN` refused an adopted run | `integration/test_output_adoption::test_adopted_directory_can_be_saved` |
| A standing worker read an earlier run's dead mount, with status 0 | `integration/test_mount_server::test_run_is_refused_while_a_worker_holds_an_earlier_mount_of_its_path` |
| Another user's use of `{data}` went unnoticed | `integration/test_outside_use::test_outside_use_fails_and_fails_the_active_runs` |
| An inner run killed a writer, and the enclosing run succeeded | `integration/test_nested_runs::test_rejected_writes_to_the_enclosing_mount_fail_that_run` |
| An inner status 75 failed the enclosing run, against the docs | The docs were corrected |
| A failed run said that its output was in the directory from which it then moved | The message was changed |
| A read-only file was writable in the next run. A directory still is | `integration/test_output_integrity::test_read_only_file_keeps_its_mode_in_later_runs` |
| A script could catch an outage in `pinch.resolve` | `libraries/test_unreported_failures::test_unreachable_cluster_ends_the_script` |
| It could catch the refusal of a 65th dataset | `integration/test_many_datasets::test_dataset_beyond_the_limit_fails_the_run` |
| Its worker could catch a revoked token | `integration/test_nested_refusals::test_script_that_catches_the_refusal_of_its_revoked_token_fails` |
| `pinch.resolve` missed a worker's version, and mixed versions after the agent's death | `libraries/test_process_tree::test_pools_resolve_one_version_although_the_main_process_opens_none` |
| It failed in a thread once the main thread had returned | `libraries/test_process_tree::test_thread_resolves_a_name_after_the_main_thread_has_returned` |
| `ipython SCRIPT` waited forever for a lost chunk | `libraries/test_unreported_failures::test_script_under_ipython_is_no_console` |
| A submitted job opened another version through a URL | `libraries/test_numbered_versions::test_submitted_job_reads_the_versions_that_its_launcher_has_resolved` |
