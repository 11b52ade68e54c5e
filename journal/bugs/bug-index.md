# Index of bugs

K1 to K32 were known at 820a07a, and F1 to F495 were found before 0.2.0 (9fa215b). Each has a file `bug-ID-*.md` here, which describes the product of its time.
F97 to F100 and F115 are unused. **Every tester, reviewer and finder that the journal names was a model.**

433 were closed at 0.2.0, and 89 were open. This page has today's verdict on those 89, and the bugs that were found since. Its version at 9fa215b
lists the promises that 0.2.0 changed. Tests are below `tests/`.
[The page on semantics](../../docs/semantics.md#limits) states each open bug and limit for users.

## Open

Unless a row says otherwise, its test is an expected failure.

| Bug | What remains | Test |
| --- | --- | --- |
| K14 | In 256 MiB, a run that has read under 20 MiB has [up to 20 MiB less room](../cache-design.md#memory) than in 0.2.0, and a very fast allocation can outrun a full memory tier | `integration/test_memory_pressure::test_allocation_fits_a_small_worker_without_the_agent_reacting` |
| K28 | Refetches are announced, but have no bound | `integration/test_worker_limits::test_max_fetch_bounds_refetches` |
| K32 | A run is refused as identical although a file whose path it computes has changed | `integration/test_identical_runs::test_run_with_an_input_that_no_argument_names_is_admitted` |
| F86 | A reading process keeps up to 16 decoded manifest pages of each dataset | `unit/test_session_pages::test_decoded_pages_of_a_reading_process_do_not_grow_with_its_datasets` |
| F90 | A run hangs if its agent spins with I/O | `integration/test_hung_helpers::test_run_ends_if_its_agent_spins_with_writes` |
| F185 | Lookahead hardly prefetches paths if the manifest exceeds the cache's share | `unit/test_session_pages::test_lookahead_gets_an_evicted_page_that_a_guess_does_not` |
| F255 | An ignored SIGPIPE or SIGXFSZ is reset for the analysis | `integration/test_launcher_transparency::test_analysis_inherits_an_ignored_sigpipe` |
| F417 | Below 512 MiB, lookahead and index inference never start with a budget under 48 MiB | `unit/test_memory_pressure::test_prediction_process_has_room_beside_a_small_tier_below_512_mib` |
| F431 | Lookahead loses threads that always overtake each other | `unit/test_lookahead::test_pool_whose_threads_always_overtake_each_other_is_forecast` |

These were found since 0.2.0. Each was reproduced, and has no test yet.

| Symptom | Effect |
| --- | --- |
| The default disk tier does not give up scratch space that the analysis needs | The analysis gets `ENOSPC` |
| A notebook's interrupt leaves Zarr's threads waiting for a lost chunk, and in the end every Zarr read waits | Wait |
| After `client.restart()`, a dask worker still refuses another version | Refusal |
| Under pytest's capture, the message that names the lost chunk is not shown | Message |
| A command in its own process group cannot use the terminal, and one that stops itself does not return the prompt | Wait. It no longer reads `EIO` |

## Limits

These are not fixed. Each has an ordinary test instead of an expected failure.

| Bug | Limit | Test |
| --- | --- | --- |
| K9 | An outside reader of a `--mount-path` gets errors from a failed run. Impossible under `{data}` | `integration/test_mount_server::test_reader_from_outside_gets_errors_only_from_a_run_that_fails` |
| K23 | A replica that crashes while another is down waits for it | `faults/test_replica_restart::test_replica_that_crashes_while_another_is_down_waits_for_that_one` |
| K25 | Before Linux 6.9, a killed reader of a dead mount exits only with the others | `faults/test_standalone_mount_limits::test_killed_reader_of_a_dead_server_exits_at_the_latest_with_the_other_readers` |
| K31 | Under `pinch mount`, a read of a lost chunk waits | `faults/test_standalone_mount_limits::test_read_of_a_removed_chunk_waits_until_its_process_is_killed` |
| F2 | An operator chooses between two copies if the third cannot | `faults/test_store_comparison::test_members_wait_and_name_a_conflict_that_the_copies_cannot_settle` |
| F118 | `delete` needs `--force` after a restore | `faults/test_restore_faults::test_deletion_of_a_restored_version_needs_force` |
| F159 | So it does after a run that was cut off at its end | `faults/test_restore_faults::test_run_that_is_cut_off_at_its_end_blocks_deletion_without_force` |
| F164 | An old backup is refused over a disk that differs only in tags | `faults/test_restore_faults::test_later_backup_without_a_revision_is_restored_on_empty_disks_if_only_tags_differ` |
| F210 | Root's walk of `/tmp` gives a false 69, and a user's does not. The wrong answer is impossible | `integration/test_outside_use::test_walk_of_the_mount_root_by_the_user_fails_no_run` |
| F219 | A cut-off node serves a revoked token. `token revoke` now exits with 69 | `faults/test_revocation_faults::test_revocation_fails_until_a_node_that_may_serve_the_token_has_confirmed` |
| F235 | An outsider with another ID finds no files in a `--mount-path`. Fixed for the run's processes | `integration/test_default_paths::test_change_of_group_fails_where_it_would_hide_the_files` |
| F427 | A growth that 820a07a began blocks appends until it ends | `unit/test_audit_machines::test_growth_without_a_move_epoch_counts_only_the_first_owners_as_two_copies` |

Closed bugs have these remainders, without a test. Two rolled-back metadata disks can go unnoticed (F3, F368). After a crash of all replicas, they wait
if another program fills the space that the recovery has freed (F116). The fixes of K19 were not measured with 1,500 workers.

## Not Pinch's

Each test shows the same without Pinch.

| Bug | Case | Test |
| --- | --- | --- |
| K5 | A tmpfs file is written through `mmap` during its copy | `integration/test_publish_tmpfs::test_writer_in_step_with_the_reads_tears_a_local_copy_as_it_tears_a_version` |
| K8, F283 | A lazy or forced unmount | `faults/test_standalone_mount_limits::test_unmount_takes_the_paths_away_as_on_a_local_disk` |
| K10 | A library takes a file object for a path | `libraries/test_linked_files::test_library_that_takes_a_file_object_for_a_path_does_so_without_pinch_too` |
| F243 | A plain fork keeps a killed script's run | `libraries/test_process_tree::test_plain_fork_keeps_the_run_of_a_killed_script_as_it_keeps_a_lock` |
| F288 | A tar file ends in up to 65 KiB of zeros. Fixed for longer tails | `integration/test_import_archives::test_short_tail_of_zeros_is_imported_as_tar_extracts_it_and_sha256_detects_it` |
| F396 | DuckDB's order of a URL's files | `libraries/test_urls::test_duckdb_expands_a_pattern_as_with_any_fsspec_file_system` |
| F445 | A moved virtual dataset has absolute sources | `libraries/test_saved_virtual_datasets::test_absolute_source_gives_fill_values_after_a_local_move_as_after_a_publish` |

## Impossible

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

## Fixed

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
