# Index of bugs

K1 to K32 were known at 820a07a, and those from F1 on were found since. F97 to F100 and F115 are unused. This page covers the 522 that have a file `bug-ID-*.md`.
Each open bug has an expected failure below `tests/`, and a line in the README's [known issues](../../README.md#known-issues). Most are the remainder of a bug that is otherwise fixed.

## Fixed: 431

K1–K4, K6, K13, K15, K17, K19–K22, K24, K26, K27, K29, K30, F1, F3–F36, F38, F39, F41–F54, F56–F71, F73–F85, F87–F89, F91–F96, F101–F114, F116, F117,
F119–F158, F160, F162, F163, F165–F170, F172–F175, F177–F184, F186, F187, F189, F190, F192, F195–F197, F199–F204, F206–F209, F211–F218, F220–F234,
F236, F237, F240–F242, F244–F252, F254, F257–F273, F276, F277, F280–F282, F284, F285, F289–F309, F311, F312, F314, F317–F322, F325–F327, F329,
F331–F342, F344–F353, F355–F364, F366, F368–F388, F390, F392–F395, F397–F402, F404, F405, F407–F410, F414–F416, F418–F426, F429, F430, F433–F443,
F446–F455, F457–F461, F463, F464, F466, F467, F470–F474, F476–F484, F486, F488, F489, F491, F493.

These have a remainder in their file that was not reproduced or is outside the guarantees, so they have no expected failure and no known issue:

| Bug | Remainder |
| --- | --- |
| [K19](bug-K19-study-start.md) | Not measured: the fixes with 1,500 workers |
| [F3](bug-F3-disk-from-before-a-restore.md), [F368](bug-F368-outdated-catalog-catches-up.md) | Outside the guarantees: two rolled-back metadata disks can go unnoticed |
| [F116](bug-F116-full-disk-blocks-recovery.md) | Outside the guarantees: after a crash of all replicas, they wait if another program fills the space that the recovery has freed |
| [F241](bug-F241-df-starts-an-agent.md) | Not reproduced: `du` on an ended run's mount may start an agent |
| [F320](bug-F320-open-fails-while-temporary-path-closes.md) | Not reproduced: a file that is opened just before a temporary path's unmount may give status 69 |

## Closed without a change of the code: 2

[K16](bug-K16-long-run.md) was not reproduced. For [F367](bug-F367-run-while-replicas-restart.md), the runbook was corrected: a run that starts while all replicas are stopped exits with 69.

## Tried and failed, or proved: 79

| Bug | What remains | Effect | Evidence | Expected failure |
| --- | --- | --- | --- | --- |
| [K5](bug-K5-mmap-write-that-is-undone.md) | On tmpfs, a publish stores a torn file if a mapped write is undone between its reads | Wrong answer | Attempt, proof | `integration/test_publish.py::test_write_through_mapping_that_is_undone_is_refused` |
| [K7](bug-K7-abrupt-exit.md) | Without a launcher, status 0 for a task worker without a socket, or for a refusal before a native exit | Wrong answer | Attempt, proof | `faults/test_known_issues.py::test_task_worker_without_a_socket_returns_no_result_after_a_failure`, `libraries/test_unreported_failures.py::test_native_exit_hides_no_refusal` |
| [K8](bug-K8-lazy-unmount.md) | Fill values after a forced unmount, a kill of both server and guard, or a lazy unmount with over 10,000 top-level names | Wrong answer | Attempt, proof | `faults/test_mount_limits.py::test_reader_finds_its_files_after_a_forced_unmount`, `faults/test_mount_limits.py::test_reader_finds_no_file_absent_after_a_kill_of_the_server_and_the_guard`, `faults/test_mount_limits.py::test_reader_finds_its_files_after_a_lazy_unmount_with_many_top_level_names` |
| [K9](bug-K9-reader-outlives-failed-run.md) | A reader from outside a failed run gets errors after 10 s, and absent files if the run's server is killed | Wrong answer | Attempt | `faults/test_mount_limits.py::test_reader_from_outside_reads_while_a_failed_run_lasts`, `faults/test_mount_limits.py::test_reader_from_outside_finds_no_file_absent_after_a_kill_of_the_server` |
| [K10](bug-K10-second-file-of-other-libraries.md) | A library takes a handle's second file from the working directory, by native code, a stored `os.stat` or after releasing the handle | Wrong answer | Attempt, proof | `libraries/test_linked_files.py::test_unknown_library_takes_no_file_from_the_working_directory` |
| [K11](bug-K11-names-sent-as-text.md) | A name that is sent as text to a task system other than dask reads the latest version | Wrong answer | Proof | `libraries/test_travelling_pins.py::test_name_that_reaches_another_task_system_as_text_mixes_no_versions` |
| [K12](bug-K12-http-import-omits-unlisted-files.md) | An HTTP import lacks files that the listing hides, other than Zarr's | Wrong answer | Attempt, proof | `integration/test_import_sources.py::test_file_that_the_listing_hides_is_imported`, `integration/test_import_sources.py::test_index_file_of_links_does_not_hide_a_file` |
| [K14](bug-K14-memory-kills.md) | A very fast allocation is killed before the cache shrinks. Pinch's processes take 4 to 6 MiB more than at 585ef15 | Kill | Attempt | `integration/test_worker_limits.py::test_cache_yields_to_a_very_fast_allocation`, `integration/test_memory_pressure.py::test_allocation_fits_a_small_worker_without_the_agent_reacting` |
| [K23](bug-K23-two-replicas-without-quorum.md) | Two replicas serve nothing after one has crashed while the third is down | Wait | Proof | `faults/test_replica_restart.py::test_replica_restarts_after_a_crash_while_another_is_down` |
| [K25](bug-K25-gc-during-migration.md) | Before Linux 6.9, a reader whose request a killed mount server had taken cannot be killed | Wait | Attempt | `faults/test_mount_without_resend.py::test_reader_whose_request_the_killed_server_had_read_can_be_killed` |
| [K28](bug-K28-background-fetch-count.md) | Refetches have no bound. They are announced | Traffic | Proof | `integration/test_worker_limits.py::test_max_fetch_bounds_refetches` |
| [K31](bug-K31-read-waits-forever.md) | Without a launcher's status, a read of a lost chunk waits | Wait | Attempt | `faults/test_mount_limits.py::test_read_of_a_removed_chunk_fails` |
| [K32](bug-K32-identical-runs.md) | A run is refused as identical although a file whose path it computes has changed | Refusal | Proof | `integration/test_identical_runs.py::test_run_with_an_input_that_no_argument_names_is_admitted` |
| [F2](bug-F2-damaged-database-wins.md) | An operator must choose between two differing copies if their history is compacted and the third is too old | Wait | Attempt, proof | `faults/test_store_comparison.py::test_members_settle_a_conflict_that_the_third_copy_is_too_old_for` |
| [F37](bug-F37-export-mixes-versions.md) | An export keeps another dataset's file in a copy without extended attributes | Wrong answer | Attempt, proof | `integration/test_export_versions.py::test_copy_without_a_record_is_not_mixed_with_another_dataset` |
| [F40](bug-F40-save-keeps-stale-chunks.md), [F171](bug-F171-save-refuses-regions-of-one-array.md) | A saved rerun keeps earlier files that look like another task's | Wrong answer | Attempt, proof | `integration/test_save.py::test_rerun_is_not_merged_with_the_earlier_result` |
| [F55](bug-F55-background-writer-cut-off.md) | A background process that first writes after another run has written gets `EROFS` | Lost write | Attempt, proof | `faults/test_mount_limits.py::test_idle_background_writer_keeps_its_file_after_a_later_run` |
| [F86](bug-F86-budget-for-each-dataset.md) | A reading process keeps about 1 MiB of manifest pages for each dataset, outside the budget, and the agent about 0.3 MiB | Memory | Attempt, proof | `unit/test_session_pages.py::test_decoded_pages_of_a_reading_process_do_not_grow_with_its_datasets`, `unit/test_session_pages.py::test_state_of_very_many_datasets_fits_the_budget` |
| [F90](bug-F90-process-limits.md) | A spin that does I/O is not detected (an attempt detects it in the agent only, and also ends long work) | Wait | Attempt | `integration/test_hung_helpers.py::test_run_ends_if_its_agent_spins_with_writes` |
| [F118](bug-F118-restore-revives-ended-runs.md) | For 30 days after a restore, `delete` needs `--force` | Refusal | Proof | `faults/test_restore_faults.py::test_restored_version_without_a_job_is_deleted_without_force` |
| [F159](bug-F159-cut-off-publisher-stays-registered.md) | A run that reaches no replica at its end blocks `delete` | Refusal | Proof | `faults/test_known_issues.py::test_run_that_is_cut_off_at_its_end_does_not_block_deletion` |
| [F164](bug-F164-old-backup-replaces-later-survivor.md) | An earlier release's backup is refused if it differs from a surviving disk only in tags | Refusal | Proof | `faults/test_restore_faults.py::test_later_backup_without_a_revision_is_restored_if_only_tags_differ` |
| [F176](bug-F176-http-import-refuses-zarr-3-store.md) | Numeric file names are not imported from a server that forbids dot files | Refusal | Attempt, proof | `faults/test_known_issues.py::test_numeric_file_names_are_imported_from_a_server_that_forbids_dot_files` |
| [F185](bug-F185-page-allowance-disables-lookahead.md) | Lookahead hardly prefetches paths if the manifest exceeds the cache's share for pages | Speed | Attempt | `unit/test_session_pages.py::test_lookahead_gets_an_evicted_page_that_a_guess_does_not` |
| [F188](bug-F188-stored-path-vanishes.md) | Files are absent under the temporary path of a killed run. Before Linux 6.9, the kill of a path's server fails concurrent runs | Wrong answer | Attempt | `faults/test_mount_limits.py::test_temporary_path_of_a_killed_run_has_no_absent_files`, `faults/test_mount_limits.py::test_temporary_path_has_no_absent_files_after_the_kill_of_an_ended_run_s_server`, `faults/test_mount_without_resend.py::test_run_outlives_a_kill_of_the_path_s_server_during_its_read` |
| [F191](bug-F191-child-with-own-environment.md) | If `ulimit -x`, `-R` and `-m` are all finite, a child with an environment of its own survives the kill of its run | Wrong answer | Attempt | `integration/test_failure_propagation.py::test_kill_of_the_launcher_ends_all_descendants_under_a_finite_lock_limit` |
| [F193](bug-F193-standing-worker-reads-ended-run.md) | A standing worker sees a concurrent run's new files under a stored path | Wrong answer | Attempt, proof | `faults/test_mount_limits.py::test_standing_worker_passes_on_no_new_file_of_a_concurrent_run` |
| [F194](bug-F194-standing-worker-keeps-mounts.md) | A standing worker keeps each mount that it has read | Memory | Attempt | `faults/test_mount_limits.py::test_standing_worker_keeps_at_most_one_mount` |
| [F198](bug-F198-allow-damage-commits-lost-chunks.md) | A removal with `--allow-damage` prints a version that inherits lost chunks | Damaged version | Attempt | `faults/test_known_issues.py::test_no_removal_commits_a_version_with_a_lost_chunk` |
| [F205](bug-F205-parallel-open-mfdataset-reads-other-version.md) | A dask client that has not imported `pinch` reads the version of the run that owns the workers | Wrong answer | Attempt, proof | `libraries/test_dask_clients.py::test_client_reads_no_version_of_a_host_if_neither_imports_pinch` |
| [F210](bug-F210-listing-fails-concurrent-runs.md) | Reading another run's changed file fails the concurrent runs. A worker that only lists or calls `stat` passes its changes on unnoticed | Wrong answer | Attempt, proof | `faults/test_mount_limits.py::test_search_of_a_changed_file_fails_no_concurrent_run`, `faults/test_mount_limits.py::test_worker_that_opens_no_file_passes_on_no_change_of_an_ended_run` |
| [F219](bug-F219-revocation-misses-nodes.md) | A storage node that no other node reaches serves a revoked token | Access | Proof | `faults/test_revocation_faults.py::test_storage_node_that_reaches_no_other_node_refuses_a_revoked_token` |
| [F235](bug-F235-other-group-finds-no-files.md) | A process with another group ID finds no files | Wrong answer | Attempt, proof | `faults/test_mount_limits.py::test_process_with_another_group_finds_its_files_under_a_mount_path` |
| [F238](bug-F238-stored-path-misses-own-output.md) | A changed file under a concurrent run's path gives status 69 | Refusal | Attempt | `faults/test_mount_limits.py::test_continued_run_reads_its_earlier_output_under_a_stored_path` |
| [F239](bug-F239-stored-temporary-path.md) | A stored temporary path is absent on other machines, and once `/tmp` is cleaned | Wrong answer | Attempt | `faults/test_mount_limits.py::test_temporary_path_leads_to_the_version_after_tmp_is_cleaned` |
| [F243](bug-F243-orphaned-pool-keeps-run.md) | A plain fork keeps a killed script's run | Refusal | Attempt | `libraries/test_process_tree.py::test_run_of_a_killed_script_ends_although_a_plain_fork_remains` |
| [F253](bug-F253-find-outside-namespace.md) | `realpath` fails from outside a run's namespace | Refusal | Proof | `faults/test_mount_limits.py::test_real_path_of_a_namespace_s_mount_is_found_from_outside` |
| [F255](bug-F255-exec-differs.md) | An ignored SIGPIPE or SIGXFSZ is reset for the analysis | Kill | Attempt, proof | `faults/test_mount_limits.py::test_analysis_inherits_an_ignored_sigpipe` |
| [F256](bug-F256-pool-hangs-after-sigbus.md), [F274](bug-F274-pool-hangs-on-stored-path.md) | A pool hangs after SIGBUS if the mount server has died | Wait | Attempt | `integration/test_mount_server.py::test_pool_whose_worker_gets_sigbus_ends_after_a_kill_of_the_server` |
| [F275](bug-F275-stat-misses-own-changes.md) | A mapping under a stored path misses the run's own mapped write | Wrong answer | Proof | `faults/test_mount_limits.py::test_mapping_under_a_stored_path_shows_an_own_write_to_a_mapping` |
| [F279](bug-F279-late-write-lost-while-next-run-reads.md) | A late write gets `EROFS` if a run that only reads keeps the directory for 18 s | Lost write | Attempt | `integration/test_late_writes.py::test_late_write_outlasts_a_long_run_that_only_reads` |
| [F283](bug-F283-tree-walk-after-lazy-unmount.md) | Tree walks and `realpath` find nothing after a lazy unmount | Wrong answer | Attempt | `integration/test_mount_server.py::test_tree_walk_and_real_path_find_a_file_after_a_lazy_unmount` |
| [F286](bug-F286-tasks-that-remove-one-file.md) | Two runs that replace a file with others of new names are both saved, unless those look like a table's parts | Wrong answer | Attempt | `integration/test_save_conflicts.py::test_file_that_is_no_table_part_is_replaced_by_only_one_of_two_runs` |
| [F287](bug-F287-save-from-blames-unrelated-run.md) | `save --from` refuses results that the user has tidied during a later failed run | Refusal | Proof | `integration/test_save_conflicts.py::test_results_are_tidied_during_an_unrelated_run` |
| [F288](bug-F288-tar-with-zero-tail.md) | A tar file whose tail is zeros from its last member on is imported | Wrong answer | Proof | `integration/test_import_archives.py::test_tar_with_zeros_from_its_last_member_is_refused` |
| [F310](bug-F310-tasks-that-clear-a-cache.md) | Of tasks that clear a common directory of table parts, only one is saved | Refusal | Attempt, proof | `integration/test_save_conflicts.py::test_tasks_that_clear_a_common_cache_save_their_own_results` |
| [F313](bug-F313-save-from-accepts-copy-after-chmod.md) | `save --from` accepts a later run's copy if that run has changed all modes | Wrong answer | Attempt, proof | `integration/test_save_conflicts.py::test_later_runs_copy_is_refused_if_it_changes_other_ctimes` |
| [F315](bug-F315-shorter-rerun-keeps-named-part.md) | A shorter rerun keeps parts with a custom prefix that start at 1 | Wrong answer | Attempt, proof | `integration/test_save_conflicts.py::test_rerun_with_fewer_named_parts_is_refused` |
| [F316](bug-F316-intact-tar-gz-is-refused.md) | An intact tar file with an unusual, large record is refused | Refusal | Attempt, proof | `integration/test_import_archives.py::test_compressed_tar_with_an_unaligned_large_record_is_imported` |
| [F323](bug-F323-namespace-temporary-path-gives-absent-files.md) | Without `fusermount3`, files are absent under the path of a nested run, or of one beyond 256 | Wrong answer | Proof | `faults/test_mount_limits.py::test_run_in_a_namespace_finds_the_path_of_another_run_s_nested_run`, `faults/test_mount_limits.py::test_run_in_a_namespace_finds_the_path_of_a_run_beyond_the_fixed_names` |
| [F324](bug-F324-killed-suspended-job-fails-unrelated-run.md) | Where `pidfd_getfd` is refused, the kill of a suspended job fails another run | Refusal | Attempt | `faults/test_mount_limits.py::test_run_that_may_not_trace_outlives_the_kill_of_a_suspended_server` |
| [F328](bug-F328-pickle-saved-in-outage-stays-refused.md) | A worker other than dask's refuses a pickle that was saved again in an outage | Refusal | Proof | `libraries/test_forwarded_pickles.py::test_other_worker_reads_a_refused_pickle_from_a_run_of_its_version` |
| [F330](bug-F330-save-refuses-corrections-and-continued-tasks.md) | `save` refuses a correction of only the first numbered Parquet file from 0 | Refusal | Attempt, proof | `integration/test_save_conflicts.py::test_first_numbered_file_of_a_partition_is_corrected` |
| [F343](bug-F343-earlier-output-mixes-inputs.md) | An output directory of 820a07a accepts another version of an input, if the history lacks its writer | Wrong answer | Proof | `integration/test_output_records.py::test_directory_of_an_earlier_release_refuses_another_input_without_the_history` |
| [F365](bug-F365-emptied-output-hides-files.md) | A rewritten file that is removed from an earlier release's output directory hides the version's | Wrong answer | Attempt, proof | `integration/test_mount_command.py::test_removed_replacement_of_an_earlier_release_is_refused` |
| [F389](bug-F389-earlier-release-removes-rewrite.md) | An output directory is refused after an earlier release's deletion on another machine | Refusal | Proof | `integration/test_save_outputs.py::test_rewrite_that_an_earlier_release_has_removed_is_a_deletion` |
| [F391](bug-F391-leftover-logger-blocks-retry.md) | A failed run's leftover logger blocks the retry | Refusal | Proof | `integration/test_late_writes.py::test_retry_starts_beside_the_logger_of_a_failed_run` |
| [F396](bug-F396-duckdb-file-order.md) | DuckDB reads a pattern's files in another order through a URL | Wrong answer | Attempt, proof | `libraries/test_urls.py::test_duckdb_reads_files_in_the_local_order` |
| [F403](bug-F403-program-of-early-pool.md) | A program of a worker that precedes the import of `pinch` reads the latest version | Wrong answer | Attempt | `libraries/test_indirect_readers.py::test_program_of_a_worker_that_precedes_the_import_joins_the_run` |
| [F406](bug-F406-unrelated-dask-task.md) | A dask task that starts a program is refused to a second client | Refusal | Attempt | `libraries/test_dask_clients.py::test_result_of_a_program_that_reads_no_dataset_is_shared` |
| [F411](bug-F411-marker-overtakes-final-writeback.md) | A marker in an open file can precede its mapped row at a run's end | Wrong answer | Attempt, proof | `integration/test_late_writes.py::test_output_at_the_run_s_end_has_no_marker_without_its_mapped_row` |
| [F412](bug-F412-stop-misses-later-inheritor.md) | The stop of `pinch mount` cuts off a process that has inherited the sender's file | Wrong answer | Proof | `integration/test_mount_command.py::test_stop_waits_for_a_process_that_shares_the_sender_s_input` |
| [F413](bug-F413-killed-mount-loses-mapped-rows.md) | A killed `pinch mount` keeps markers without their mapped rows | Wrong answer | Attempt | `integration/test_mount_command.py::test_killed_mount_keeps_no_marker_without_its_mapped_row` |
| [F417](bug-F417-no-prediction-with-small-budget.md) | Below 512 MiB, lookahead and index inference start late, and with a small budget never | Speed | Attempt, proof | `unit/test_memory_pressure.py::test_prediction_process_has_room_after_the_first_reads_below_512_mib`, `unit/test_memory_pressure.py::test_prediction_process_has_room_beside_a_small_tier_below_512_mib` |
| [F427](bug-F427-growth-before-upgrade-blocks-appends.md) | A growth to a second machine under an earlier release fails appends until it ends, if the storage nodes have changed before | Refusal | Attempt | `unit/test_audit_machines.py::test_original_owners_stay_distinct_if_an_earlier_release_has_written_the_growth` |
| [F431](bug-F431-overtaking-threads.md) | Lookahead loses a pool whose threads always overtake each other | Speed | Attempt | `unit/test_lookahead.py::test_pool_whose_threads_always_overtake_each_other_is_forecast` |
| [F432](bug-F432-suspended-run-blocks-other-mount.md) | A run that is suspended during a request under a stored path blocks that file or directory for the path's run | Wait | Attempt, one idea untried | `integration/test_suspended_reader.py::test_directory_changes_while_a_suspended_run_looks_up_a_name_in_it` |
| [F444](bug-F444-continued-output-keeps-deleted-results.md) | A second save keeps a deleted result with `--into`, in another dataset, or after a kill of both `pinch mount` and its server | Wrong answer | Attempt, one idea untried | `integration/test_save_outputs.py::test_second_save_elsewhere_does_not_keep_a_deleted_result`, `integration/test_save_outputs.py::test_second_save_does_not_keep_a_result_that_a_killed_mount_has_deleted` |
| [F456](bug-F456-program-of-script-reads-later-version.md) | Without a launcher, a program reads the latest version if its environment was copied before the first open, or if only workers have opened the dataset | Wrong answer | Attempt | `libraries/test_indirect_readers.py::test_program_of_the_main_process_joins_the_run_that_a_worker_has_started`, `libraries/test_indirect_readers.py::test_program_joins_the_run_whose_dataset_only_a_worker_has_opened` |
| [F462](bug-F462-killed-export-leaves-destination-writable.md) | Without its extended attribute, a killed export leaves a read-only destination writable | Wrong mode | Attempt, one idea untried | `integration/test_export_modes.py::test_rerun_restores_a_read_only_destination_without_the_attribute` |
| [F465](bug-F465-save-keeps-results-after-clean-run.md) | A saved output directory that a run has emptied is refused for another version | Refusal | Attempt | `integration/test_emptied_output.py::test_emptied_output_directory_accepts_a_later_version` |
| [F468](bug-F468-save-removes-result-of-another-task.md) | A result of an earlier release's save stays if runs have rewritten and then deleted it | Wrong answer | Attempt | `integration/test_save_deleted_results.py::test_rewritten_and_deleted_result_is_removed_after_a_save_without_a_marker` |
| [F469](bug-F469-pool-with-task-limit-hangs.md) | A script's program reads the latest version if the pool that has opened the dataset precedes the import of `pinch` | Wrong answer | Attempt | `libraries/test_pool_imports.py::test_program_joins_the_run_of_a_pool_that_precedes_the_import` |
| [F475](bug-F475-nested-file-system-pickle.md) | The pickle of a subclass of an outer file system with a constructor of its own reads the latest version | Wrong answer | Attempt | `libraries/test_outer_filesystems.py::test_serialized_nested_filesystem_keeps_the_version` |
| [F485](bug-F485-save-refuses-own-recreated-array.md) | A saved file that a later run has replaced with a directory, or the reverse, is refused | Refusal | Attempt, one idea untried | `integration/test_save_deleted_results.py::test_saved_result_is_replaced_with_another_type` |
| [F487](bug-F487-save-removes-result-after-version-deletion.md) | A second save keeps a rewritten and deleted result once the first save's version is deleted | Wrong answer | Attempt, one idea untried | `integration/test_save_shared_results.py::test_rewritten_result_of_a_deleted_version_is_removed` |
| [F490](bug-F490-save-removes-shared-copy.md) | `save --overwrite` removes a copy that two tasks have saved with the same content and mtime, once the first has deleted it | Removal from the new version | Proof, one idea untried | `integration/test_save_shared_results.py::test_copy_that_two_tasks_have_saved_with_the_same_mtime_is_kept` |

## A prototype passes the test, but is not included: 7

None of these prototypes has had a tester or the whole test suite. Each bug's file describes its own.

| Bug | What remains | Effect | The prototype's drawback | Expected failure |
| --- | --- | --- | --- | --- |
| [K18](bug-K18-hung-scratch-disk.md) | A scratch disk that hangs during the reservation of an explicit budget is waited for | Wait | It covers only some reservations | `integration/test_scratch_faults.py::test_run_starts_if_its_scratch_disk_hangs_during_the_reservation` |
| [F72](bug-F72-pins-of-pickles-and-jobs.md) | A submitted job lacks a pin that only another process of the run has made since the submitter's last open | Wrong answer | It needs a shared home directory and a new stored format | `libraries/test_travelling_pins.py::test_submitted_job_reads_a_version_that_only_a_worker_has_opened` |
| [F161](bug-F161-large-backup-cannot-be-restored.md) | One revocation of over about 3,300 `node` tokens is refused | Refusal | A revocation is then not atomic | `faults/test_restore_faults.py::test_user_with_thousands_of_node_tokens_is_revoked` |
| [F278](bug-F278-temporary-path-has-gap.md) | At the end of a concurrent run, a tree walk from the top of its temporary path can miss files | Wrong answer | It works only as root | `integration/test_stored_paths.py::test_tree_walk_of_a_temporary_path_has_no_gap_at_the_end_of_its_run` |
| [F354](bug-F354-flipped-revision-loses-versions.md) | A replica with a flipped bit can answer reads from its own copy until its peers or its scrub contradict it | Wrong answer | It changes the protocol and every metadata read, and was not run beside an earlier release | `faults/test_store_confirmation.py::test_damaged_member_answers_no_read_from_its_own_copy` |
| [F428](bug-F428-url-as-file-system-argument.md) | Pickled Parquet references read the latest version of a dataset that the run had not opened | Wrong answer | It reads all references for each pickle, and was not run with fastparquet | `libraries/test_indirect_readers.py::test_pickle_of_unread_parquet_references_resolves_their_dataset` |
| [F445](bug-F445-saved-virtual-dataset-gives-fill-values.md) | Except from an output directory, `pinch publish` stores a virtual dataset with sources under `{data}` | Wrong answer | It covers only local directories | `libraries/test_saved_virtual_datasets.py::test_virtual_dataset_that_is_published_from_another_directory_finds_its_source` |

## Not reached: 3

These remainders are reproduced, but no fix was built for them.

| Bug | What remains | Effect | Expected failure |
| --- | --- | --- | --- |
| [F492](bug-F492-successor-has-second-cache.md) | After a kill of the path's server, a concurrent run holds a second cache for its successor | Budget | `faults/test_successor_budget.py::test_run_keeps_its_budget_after_a_kill_of_the_path_s_server` |
| [F494](bug-F494-concurrent-runs-evict-first-blocks.md) | After concurrent runs that exceed the shared disk cache, a rerun reuses almost nothing | Traffic | `unit/test_shared_store.py::test_rerun_after_two_concurrent_runs_of_twice_the_capacity_hits_the_cache` |
| [F495](bug-F495-node-exits-on-full-disk-without-identity.md) | A node without a valid `identity.json` exits if it starts on a full disk | Refusal | `faults/test_store_comparison.py::test_empty_data_directory_is_claimed_on_a_full_disk` |

## Promises that have changed

The promises of the documents at 820a07a were numbered P1 to P123 in the order of their topics, and their stated limits L1 to L27. None is withdrawn.
The open bugs above are exceptions to the promises that they name, and [K30](bug-K30-contradicting-documents.md) settles the contradictions C1 to C16.

### Narrower, or with a new refusal or cost

| | At 820a07a | Now |
| --- | --- | --- |
| P11 | No operator is needed after a power cut that harms one disk | One is, if two copies differ and nothing shows which is intact (F2). A damaged copy used to win |
| P15 | A version keeps modification times | A time outside 1678 to 2553 is an error. It crashed the publish (F225) |
| P16 | A rerun of a killed publish creates no duplicate | It is refused if it cannot tell its own commit from a rollback (F461) |
| P18 | Only the loss of half of the files needs `--allow-removal` | So does a publish from an earlier version's mount that undoes a later change (F41) |
| P19 | A change through `mmap` during a publish is an error | Except one on tmpfs that is undone between two reads (K5) |
| P23 | A failed run's output is not published | That is a run with status 69 or 74, or a killed one (C6). Also refused: UTF-16 tokens, an append that drops a run's deletions, and an output directory with a virtual dataset under `{data}` (F227, F357, F445) |
| P24 | A name's wildcards also matched slashes | They match within one name (F29) |
| P25 | An append takes time for its change, and directories keep the base's time | The nodes hash the whole dataset first (K1). A directory that changes gets the current time (F43) |
| P26 | An append fails only for a conflict | A replacement also fails if its first base is collected meanwhile (F242) |
| P29 | An import resumes, from any fsspec URL | Not from a web server without digests (F103). Refused: a directory's URL with a query, a page that is no listing, links in archives or on FTP servers, caching URLs and unusual tar padding (F31, K12, F44, F450, F316) |
| P31, P32 | Concurrent saves all succeed | Not those that replace one part of a table, or look like a shorter rerun. The table of refusals in docs/datasets.md has the further cases (F24, F39, F40, F215, F228, F346, F444, F445, F451) |
| P36, P37 | An export updates any copy | It asks for `--delete` or `--keep-extra` in more cases, and keeps the last copy of a lost chunk (F37, F101, F237, F314) |
| P38 | `verify` of one file ignored the directory's other paths | They are `extra` (F35) |
| P40, P115 | `delete` needs `--force` only for a registered reader | Also for 30 days after a restore (F11), but not for a reader whose token is revoked or expired (F458). `restore FILE` refuses a backup that may be older than a surviving disk (F5, F164) |
| P45 | `env -u PINCH_AGENT -u PINCH_VERSION` leaves a run | Such a `pinch run` still fails with the outer one, unless `PINCH_RUNS` is unset too (F53). A script's early pools join its run (F395, F403) |
| P46, P52 | Only leftover processes are killed | So are a failed run's processes 10 s after a failed page fault has killed one (F256) |
| P50, P87 | The status is the analysis's own, 69, 74, 75 or 77 | Under a shell, Ctrl-C gives 130 (F352). A background writer that is cut off gives 74 (F55). The text now says that replicas which refuse connections give 69 (F367) |
| P52 | No mount remains after a kill | It remains until its readers from outside the run have exited (K9) |
| P54 | First runs follow index files and sequences in memory | Below 512 MiB, only after 42 MiB of reads and with a budget of 48 MiB (K14, F417). Never in a process that has set its title (F85) |
| P59 | `{data}` is one path for all versions and concurrent runs, and is absent outside the run | It names the version, all of the user's processes can read it, and a concurrent run gets a temporary path (F48, F49) |
| P60 | Runs can share a `--mount-path` | A run that uses another's exits with 69. Concurrent runs of a version can read unchanged files under each other's default paths (K6, F188) |
| P63 | An output directory continues on the same content | Its other inputs must be the same too, and no rewritten file may have been removed (F57, F365) |
| P68 | A run waits 0.15 s for leftover processes, whose writes get `EROFS` | It waits up to 10 s for writers, and later writes continue its output and lock the directory (F55, F342) |
| P70 | MNE reads handles | MNE 1.14 does (C14) |
| P71 | `prefetch` raises for a wrong path. `FileNotFoundError` always means an absent path | It may ignore the path (F197). The second holds for Pinch's own errors (C14) |
| P73 | A script's workers share its agent and budget | A submitted job, and some programs of dask tasks, have their own (F229, F268). Workers refuse names as text, and results, that may be of another version (K11, F142, F296) |
| P75 | No path beside a handle's name exists | A lookup of one of the version's files there fails the run (K10) |
| P76 | A signal handler's exception passes through a read | In zarr 2 and mappers, it is the cause of a `PinchError` (F74, F341) |
| P80, P82 | The tiers have a fixed size | The budget caps them. The memory tier shrinks under pressure, and is 6 MiB smaller below 512 MiB (K14, C5) |
| P81 | A run is refused for its disk or `ulimit -f` | Also below 48 MiB of memory, 80 MiB of address space, 64 descriptors or 8 free processes (F90, F260). A disk tier over 25 times the memory tier is lowered with a notice (F92) |
| P84 | The default limit is half of the version, and a run fetches at most twice the limit plus 30 MiB | The text now says: or the budget if that is larger, and distinct bytes (C3, C4, K28) |
| P86 | An identical run that exceeded its limit is refused | Not after a package's installation or a change of a mentioned file, nor if it names a database or network client (K32) |
| P90 | `agent serve --detach` works under `srun` | Not on a node without the job's batch or extern step (F295) |
| P95, P97 | Any worker serves peers, and a cache node serves without the replicas | Not a worker whose clock is 10 s off (K27), nor a cache node that has reached no node for 20 s (F219) |
| P110 | `node add` adds all nodes or none | On a full disk, it may add them without their directories, which a rerun creates. `drain` also refuses to leave one started failure domain (F244) |
| P111 | New runs pause during `metadata move` | The text now says that they exit with 69 while all replicas are stopped (F367) |
| P112 | Jobs continue through an upgrade | If their machine gets a new virtual environment (F355), no migration is under way (F427), and a task system's workers precede its clients (F348) |
| P116, P117 | `status` judges by the last audit | It needs a new one, and is `unconfirmed` after 8 s without `--check` or `--wait` (F19). Repair starts within a minute of the audit (C11) |
| P118 | A rerun of `cluster monitoring` replaces the targets | It exits with 69 while the replicas await a restore (F371) |
| P123 | A manifest has any depth | It has at most 32 levels (F6) |

### Wider

| | Now |
| --- | --- |
| P2, P28, L1 | An append or a save commits only after two nodes have hashed each inherited chunk. `--allow-damage` applies only to removals (K1, F198) |
| P3, P33, P41 | A change of the catalog takes effect at most once, and a publisher that has committed stays registered no longer (F1, F159) |
| P4, P117, L6 | Repair copies from a failed disk, across a cut link and during a migration. The audit counts no truncated or overwritten file (K2, K3, F302, F338) |
| P10, L4 | Copies of the records are compared, and two replicas confirm each change. A replica restarts beside a silent one. One wrong clock fails nothing (F2, F354, F12, K24) |
| P35, P51 | A revoked token gives an export 77. It, or a deleted version, fails the run of a nested reader. `save` and nested runs fail inside a failed run (K29, F366, F52, F53) |
| P47, P48, P83 | A stopped, deadlocked or spinning agent or mount server gives 69. A read times out only without progress. A hung scratch disk costs only the disk tier (F90, F89, K18) |
| P56, P57, P85 | A script has its real status or `unknown`, and a summary even if only its workers import `pinch`. A killed one enters the history (F27, F247, F457) |
| P64, P65, P66 | Output is synced before a run ends, and the stop of `pinch mount` waits for inherited descriptors (F51, F361) |
| P67, L13, L14 | Exact paths survive a lazy unmount. All descendants are killed, and outside readers keep the mount (K8, K9, F191) |
| P77, L12 | `os._exit` and `exec` give 69 or 75 instead of 159, also for a worker's failure (K7) |
| P99, P101, L22, L23 | A revocation holds within 20 s during a metadata outage too, and covers `node` tokens. A cache node's token grants no chunk, and a ticket lasts 10 s (F219, F9, K27) |
| P119 | `PinchStorageNodesDown` also fires for a `dead` node that Prometheus reaches (F111) |
| L8 | Pins travel with jobs, pickles and dask tasks (F72, K11) |
| L17, L19 | Background readers continue their run's `--max-fetch` count and enter the history, and refetches are announced (K28) |
| L25 | An HTTP import finds Zarr's hidden metadata (K12) |
