# What became of the known bugs of 0.4.0

Models listed 132 bugs, weak tests and leads in that release, by reading and testing it. "No fix" rests on the argument that is linked, which was not always put to a trial.

| Entry | Outcome | Evidence |
| --- | --- | --- |
| KB1 | Fixed | `old_disks_catch_up_from_their_archive_although_the_record_names_another_cluster` |
| KB2 | Fixed | `the_best_log_is_awaited_for_as_long_as_its_voter_waits_for_a_hung_archive` |
| KB3 | Fixed | `a_majority_with_an_emptied_or_restored_disk_waits_for_the_absent_voter_or_an_operator`. [The judge was right](../restores/bug-a-cold-start-left-out-the-best-disk.md). |
| KB4 | Fixed in part | `a_crash_beside_an_asynchronous_standby_takes_nothing_back`. [No fix](../postgres/bug-a-crash-beside-a-healthy-standby.md) for a standby that was away, or a restore. |
| KB5 | Fixed in part | Nothing is taken back until `adopt`: `a_writable_server_that_lacks_a_published_commit_costs_a_wait_on_mysql`. MySQL itself [can still lose what was published](../mysql/bug-sources-that-show-what-they-may-lose.md#three-with-no-fix). |
| KB6 | Fixed in part | KB3's test, and `a_voter_that_has_applied_more_is_awaited_although_the_marks_show_no_loss`. [No fix](../restores/bug-a-timer-passed-over-the-best-voter.md) for a backup younger than the last mark while the best voter is down. |
| KB7 | Fixed in part | `all_parts_of_a_voters_copy_are_as_of_one_entry`. [Left](../restores/bug-a-voter-could-not-lead-with-a-fresh-copy.md): a sender that needs over a second, and a copy that is still arriving. |
| KB8 | Fixed | `restored_disks_wait_for_a_slow_archive_although_the_source_stayed_up` and `backups_younger_than_the_marks_wait_for_an_absent_archive`, at [a cost](../archive/bug-a-young-backup-passed-over-the-archive.md#cost) |
| KB9 | Fixed in part | `the_synchronous_standby_is_waited_for_whatever_is_set_for_our_role` and `on_mongodb_a_crash_takes_nothing_back_even_if_a_majority_need_not_journal`. [No fix](../mysql/bug-sources-that-show-what-they-may-lose.md#three-with-no-fix) for `sync_binlog`. |
| KB10 | Fixed | Held tablets wait. `every_checkpoint_is_exact_and_only_the_readers_of_a_held_definition_wait`, `every_kind_of_grant_is_exact_through_faults_and_holds` |
| KB11 | Fixed | The same tests |
| KB12 | Fixed | `held_tablets_get_no_wrong_state_and_no_reset_from_restarted_and_new_nodes` |
| KB13 | Fixed | `every_checkpoint_is_exact_and_only_the_readers_of_a_held_definition_wait` |
| KB14 | Fixed in part | The quick start makes the record's table. `a_running_cluster_takes_up_a_record_that_is_added_on_mysql`, `a_cold_start_beside_a_restored_server_waits_for_a_deploy_on_mysql`. With no table and no archive, old or empty disks alone still forget: [what leaves no sign](../restores/bug-a-restore-of-mysql-and-the-disks-undid-a-deploy.md) |
| KB15 | No fix | [A busy table shows no sign of it](../mysql/mysql-and-mongodb-what-stays-open.md#unlogged-writes). A check of quiet tables is possible, and was not built. |
| KB16 | Fixed in part | `a_row_that_closely_follows_unlogged_ddl_is_not_misread_on_mysql`. Unlogged DDL that further DDL hides before the stream gets there still leaves no trace. |
| KB17 | No fix | [Only the hypervisor knows](../restores/what-a-restore-leaves-no-sign-of.md) |
| KB18 | Fixed in part | `a_restore_of_both_sides_from_a_base_backup_undoes_no_deploy` shows the wait. [No fix](../restores/what-a-restore-leaves-no-sign-of.md) for disk images. |
| KB19 | Fixed in part | Rows within the limits are no longer left out. One that is past a limit stays out, by [this choice](../ingest/bug-limits-counted-the-wrong-copies.md). |
| KB20 | No bug | A denial whose key is unknown could be anyone's, so it fails closed, and `status` names the row: `a_denial_holds_while_one_of_its_rows_is_too_large_to_file` |
| KB21 | No fix | A renamed field looks just like an absent one, so reading it as NULL would leak: [the argument](../../decisions/mongodb/documents-and-absent-fields.md) |
| KB22 | Fixed in part | `SELECT *` gives each document its id: `a_query_gives_the_documents_that_the_source_gives_on_mongodb`. `3` and `"3"` are still one row. So are binaries of two subtypes, if the config makes blobs. |
| KB23 | Fixed in part | An old primary is left: `a_primary_that_is_demoted_while_it_runs_is_left_on_mysql`, `no_write_is_confirmed_by_a_server_that_the_address_has_left_on_mysql`. [A copy that lacks commits needs `adopt`](../mysql/bug-a-copy-of-mysql-took-commits-back.md): `failovers_and_restores_cost_only_the_lost_rows_on_mysql`. One that lacks none is followed. |
| KB24 | Fixed in part | `a_marker_on_a_replica_follows_its_relay_log_on_mysql`, `no_write_is_confirmed_by_a_replica_that_is_cut_off_on_mysql`. [A connected replica can still lag](../mysql/bug-an-old-mysql-primary-confirmed-writes.md). |
| KB25 | Fixed in part | Where these could give more rows they are refused or follow the collation: `a_query_gives_the_rows_that_postgres_gives_or_is_refused`. An equality that grants can still miss rows. |
| KB26 | Fixed in part | Conditions, keys and ids see the true values: `a_query_gives_the_rows_that_the_source_gives_or_is_refused_on_mysql`, `codes_that_are_no_character_stay_apart_on_mysql`. Output values stay PowerSync's. |
| KB27 | No fix | Nothing leaks, and a stock client shows one copy of a row: [the argument](../schema-changes/what-masks-and-roles-cannot-do.md) |
| KB28 | Fixed in part | `a_number_above_the_clock_outlasts_a_restore`. Of [what is left](../restores/what-a-restore-leaves-no-sign-of.md), one case has a design that is not built. |
| KB29 | No fix | [A request does not show what was only announced](../restores/what-a-restore-leaves-no-sign-of.md) |
| KB30 | Fixed in part | `roles_that_swap_names_and_swap_back_are_noticed_without_statistics`, `a_table_with_money_is_copied_when_lc_monetary_changes`. A column that is added and renamed unseen leaves [no trace in the catalog](../tests/the-judges-last-excuses.md). |
| KB31 | Fixed in part | The dump was reproduced, and is [much narrower](../restores/bug-a-dump-passes-for-an-upgrade.md): `a_dump_on_postgres_18_with_the_same_oids_is_not_taken_for_an_upgrade`. The [skipped hint](../postgres/bug-a-skipped-hint-hid-a-passing-table.md) is fixed: `a_write_to_the_index_during_our_scan_hides_no_passing_table`. |
| KB32 | No fix | [Nothing records what was missed](../restores/what-a-disaster-still-costs.md), and a comparison at each upgrade was judged too dear. The changelog gives the step for each. |
| KB33 | Fixed in part | `a_restore_of_both_sides_from_a_base_backup_undoes_no_deploy`, `a_restore_of_postgres_beside_empty_disks_undoes_no_deploy`. [Disk images and dumps stay](../restores/bug-a-restore-of-both-sides-passed-for-a-reboot.md). |
| KB34 | Fixed in part | Postgres's renames hold nobody: `a_table_is_followed_through_renames_and_copies_until_another_takes_its_name`. The rest has [no fix](../../decisions/holds/held-tablets-wait.md). |
| KB35 | No fix | [The argument](../../decisions/holds/held-tablets-wait.md) |
| KB36 | No fix | [The argument](../../decisions/holds/held-tablets-wait.md) |
| KB37 | No fix | [The argument](../holds/bug-a-returning-tablet-kept-a-timed-grant.md) |
| KB38 | No fix | [The argument](../../decisions/holds/held-tablets-wait.md) |
| KB39 | Fixed | `each_collation_hides_what_it_hides_in_the_source_on_mysql`, `no_character_escapes_a_denial_of_one_with_its_weight_on_mysql`, `labels_follow_their_collation_on_mysql` |
| KB40 | Fixed in part | `letters_that_are_spelt_in_several_ways_are_equal_on_mongodb`, and the seeded tests for JSON members. `<` between a string and a claim or another document still goes by bytes. |
| KB41 | Fixed in part | A token that lacks a claim is denied. PowerSync's meaning for a NULL column stays, since apps rely on it. |
| KB42 | No fix | A list of columns sends the same values after the same swap: [the argument](../schema-changes/what-masks-and-roles-cannot-do.md) |
| KB43 | Fixed in part | Words such as `hidden` are sure masks: `a_mask_of_a_name_that_was_never_seen_leaves_out_all_that_it_may_be_meant_for`. Other words and copied values have [no fix](../schema-changes/what-masks-and-roles-cannot-do.md). |
| KB44 | No fix | [Its events look like single updates](../mysql/mysql-and-mongodb-what-stays-open.md#updatemany). `*` still sends new fields. |
| KB45 | Fixed in part | `grants_end_while_their_lookups_are_held`, `a_tablet_that_returns_in_a_hold_after_a_compaction_loses_its_timed_grant`. Not for a tablet whose checkpoint [can no longer be read](../holds/bug-a-returning-tablet-kept-a-timed-grant.md), or an app that has written. |
| KB46 | Fixed in part | `an_expiry_that_would_count_as_a_window_is_refused`. Windows are their commit's state, and `until > now() - interval …` [stays one](../holds/bug-an-expiry-counted-as-a-window.md). |
| KB47 | Fixed in part | Old tokens are refused by default: `a_revoked_device_is_emptied_on_the_stream_that_it_has_open`, `an_sdk_that_gets_no_new_token_is_asked_again_and_can_still_be_emptied`. Rows stay with waiting uploads or [no token](../access/bug-a-device-revoked-later-was-never-told.md). An unseen issuer's lead has [no fix](../access/bug-a-token-outwaited-its-revocation.md). |
| KB48 | Fixed | [Verified TLS by default](../mysql/bug-mysql-and-mongodb-trusted-any-server.md) |
| KB49 | Fixed | `a_verification_from_before_an_erasure_starts_again_before_it_writes_a_file` |
| KB50 | Fixed | `an_open_transaction_keeps_no_file_and_still_commits_whole` |
| KB51 | Fixed in part | `the_id_of_a_parent_leaves_the_name_of_its_bucket_which_can_be_used_again`. [The rest stays](../erasure/bug-erase-left-an-id-in-a-buckets-name.md), and [old versions](../erasure/bug-erase-passed-over-parts-of-the-archive.md) are only reported. |
| KB52 | No bug | It is what `serve_stale_seconds` asks for, and that is off by default. A node that is cut off cannot learn of a revocation. |
| KB53 | No fix | [An exact clone has a restore's bytes](../mysql/bug-sources-that-show-what-they-may-lose.md#three-with-no-fix) |
| KB54 | Fixed | [No fallback is served](../upgrades/bug-a-suspended-definition-was-served.md) in any hold: `no_deploy_reaches_a_held_tablet_before_the_hold_ends`. No test has a rolling upgrade, and a download that had begun still ends. |
| KB55 | Fixed in part | `only_the_issuers_that_are_named_are_let_in…`, `validate_and_serve_refuse_short_secrets…`, `no_filter_turns_on_the_debug_lines_of_libraries`. [The rest stays](../access/bug-defaults-that-let-others-in.md). |
| KB56 | Not reached | |
| KB57 | Not reached | It ends by itself. `known_issue_a_commit_outgrows_the_read_ahead` |
| KB58 | Not reached | It ends by itself, and is a known issue |
| KB59 | Fixed in part | One crash, not four: `a_write_during_a_concurrent_detach_does_not_crash_postgres_for_ever`. [The first stays](../ingest/the-stalls-that-stay.md). |
| KB60 | Fixed | [The stream completes the rows](../mysql/bug-steady-writes-outran-mysqls-fetches.md), up to 32 MB at a time: `readers_go_on_under_steady_minimal_rows_on_mysql` |
| KB61 | Fixed in part | `every_row_that_a_cascade_moves_is_fetched_under_both_keys_on_mysql`. [Huge cascades and logged statements](../mysql/bug-steady-writes-outran-mysqls-fetches.md#cascades-that-had-a-table-compared) can still outrun a comparison. |
| KB62 | Fixed | [A copy gives way to DDL](../mysql/bug-a-mysql-copy-blocked-the-app.md) |
| KB63 | No fix | [The server has forgotten the states in between](../mysql/mysql-and-mongodb-what-stays-open.md). It ends with the catch-up. |
| KB64 | Fixed in part | `a_truncate_of_widely_read_rows_goes_at_the_logs_pace…`, `large_joined_rows_are_tidied_at_the_logs_pace`. The benchmark's 303 MB [did not repeat in simpler runs](../ingest/the-stalls-that-stay.md), and its cause is unknown. |
| KB65 | No bug | [Serving sooner would take commits back](../restores/what-a-disaster-still-costs.md). A shorter wait was designed, and not built. |
| KB66 | No bug | Serving sooner [could undo a deploy](../archive/bug-an-absent-archive-undid-a-deploy.md). KB8's fix extends the wait to any restart of most voters while the archive is away. |
| KB67 | No bug | Starting sooner [could lose checkpoints](../archive/bug-an-empty-archive-started-a-new-cluster.md) |
| KB68 | Fixed in part | Renames on Postgres are followed: `renames_delay_no_revocation`. Other holds wait for an operator. |
| KB69 | Not reached | It ends with the transaction |
| KB70 | No fix | [The stream does not say which row changed](../ingest/three-limits-that-stay.md). `known_issue_partitions_repeat_a_key_of_their_own` |
| KB71 | Not reached | [A fix is designed, and was judged too risky to build](../ingest/three-limits-that-stay.md). `known_issue_ddl_on_an_object_that_no_row_names_costs_a_copy` |
| KB72 | Fixed | `a_table_whose_description_outgrows_an_entry_holds_only_its_own_readers`; [names](../postgres/bug-unconvertible-name.md) |
| KB73 | Fixed in part | `the_lead_goes_to_the_only_voter_that_lacks_no_grant`. A slow disk keeps the lead. |
| KB74 | Fixed in part | `a_node_that_freezes_before_its_first_query_gives_up_its_wal_sender`. A frozen copy over a Unix socket still keeps its lock. |
| KB75 | No fix | [It ends when DNS follows](../ingest/the-stalls-that-stay.md) |
| KB76 | No fix | [It ends with the lock](../ingest/the-stalls-that-stay.md) |
| KB77 | Fixed in part | `a_replica_takes_in_no_more_log_than_it_is_about_to_apply`, `a_voter_that_cannot_write_its_disk_leaves_the_record_to_the_others`. A full disk still stops its node, and a sender with no room was not reached. |
| KB78 | No fix | [The only copy is gone](../restores/what-a-disaster-still-costs.md), and unread damage is never served |
| KB79 | No fix | [It ends with the outage](../ingest/the-stalls-that-stay.md) |
| KB80 | No fix | [It is the old program that does it](../restores/what-a-disaster-still-costs.md) |
| KB81 | Fixed in part | [The record keeps its owner when it moves](../mysql/bug-open-connections-outlived-their-source.md) to `_bucketsync`. The race of `collMod` [has no fix](../mysql/mysql-and-mongodb-what-stays-open.md). |
| KB82 | Not reached | |
| KB83 | Fixed in part | `a_tablet_ahead_of_the_archive_downloads_only_the_buckets_that_were_written_on_mysql`. [The rest](../archive/bug-no-replay-was-proven-on-mysql-or-mongodb.md) was not reached. |
| KB84 | No fix | [Nothing remembers which buckets were touched](../restores/bug-downloads-after-a-loss-that-touched-nothing.md) |
| KB85 | No fix | [Nothing shows which buckets were touched](../restores/what-a-disaster-still-costs.md). The last 15 ms could be closed, if each checkpoint waited for a write to the source. |
| KB86 | Not reached | |
| KB87 | Not reached | |
| KB88 | No bug | The rows are a whole earlier state, and the manual says so |
| KB89 | No bug | The manual [overstated](../ingest/three-limits-that-stay.md), and is mended. `verify_does_not_pass_a_definition_that_it_could_not_compare` |
| KB90 | No fix | [A held table's deletions cannot be known](../restores/what-a-disaster-still-costs.md), so `erase` refuses |
| KB91 | Fixed in part | `a_user_who_asks_for_too_much_raises_only_a_warning`. The stated limit on revocations [stays](../operating/bug-any-user-could-raise-a-problem.md). |
| KB92 | Not reached | |
| KB93 | Fixed in part | Holds serve no wrong state, and the README's promises point to the known issues. Some of those still have no test. |
| KB94 | Fixed | A second reader mended the pages that disagreed |
| KB95 | Fixed | [Three races in the SDK's tests](../tests/bug-tests-raced-with-a-proxy.md) |
| KB96 | Fixed in part | KB1, KB2 and `only_a_barrier_from_before_an_entry_was_archived_may_lack_it`. New seeds found [five more](../restores/bug-five-seeds-in-seventeen-thousand.md), whose seeds now pass. |
| KB97 | Fixed | `random_holds` passes seeds 0 to 2,999 |
| KB98 | Fixed in part | The test closes the sockets of readers that the node has dropped. With five runnable threads a core it still fails, since the node drops readers as fast as it admits them. |
| KB99 | Fixed | `no_thread_of_a_node_runs_once_its_pause_has_been_waited_for` |
| KB100 | Tried and failed | Ten more runs on a busy machine had no reset, so the cause is still unproven |
| KB101 | Fixed in part | `a_revoked_device_that_waits_at_the_read_barrier_is_not_asked_to_connect_again`. Ten clean runs in a row of all fault tests have still not been shown. |
| KB102 | Not reached | |
| KB103 | Fixed | `the_first_copy_outlives_its_leader_and_then_every_node` holds the copy until each kill |
| KB104 | Fixed in part | The repository's checker has no excuse for holds. Its config has no revoked device. |
| KB105 | Fixed in part | See the row of each entry that it lists |
| KB106 | Fixed | That test has gone, and `random_holds` forbids the state |
| KB107 | Fixed | `every_checkpoint_is_exact_and_only_the_readers_of_a_held_definition_wait` |
| KB108 | Fixed in part | [What has gone and what stays](../tests/the-judges-last-excuses.md) |
| KB109 | Fixed in part | `every_kind_of_grant_is_exact_through_faults_and_holds`. Still no revoked device, partitions, BSON, zstd or WebSocket. |
| KB110 | Fixed in part | The archive's excuse is gone. [That of absent voters](../restores/bug-a-cold-start-left-out-the-best-disk.md) stays for entries that the record had not marked. |
| KB111 | Not reached | |
| KB112 | Fixed in part | Allowed only if [no checkpoint lay between](../tests/the-judges-last-excuses.md) the two migrations |
| KB113 | Fixed in part | [The checker has `*` on a keyless table again. The elections stay.](../tests/the-judges-last-excuses.md) |
| KB114 | Fixed | `a_read_that_waited_for_a_lost_peer_is_refused_as_not_ready_and_any_other_as_a_failure` guards that line. The TLS test [is as strict](../../decisions/tests/second-readings.md). |
| KB115 | Fixed in part | [Read again](../../decisions/tests/second-readings.md). Not every mend is made. |
| KB116 | Fixed in part | `a_member_that_names_no_history_is_of_too_old_a_release`. CI still runs no earlier release and no full disk. |
| KB117 | Not reached | |
| KB118 | Not reached | |
| KB119 | Fixed in part | `a_test_reads_a_field_that_a_document_lacks_as_a_node_does`. Joined text [reveals nothing](../deploys/bug-test-read-absent-fields-as-null.md). Masks are still found by a search. |
| KB120 | Fixed in part | The quick start has the record. No test yet makes a deposed leader's history without one. |
| KB121 | Fixed | `a_download_does_not_go_on_in_another_object_of_the_same_name` and `a_large_upload_may_take_longer_than_a_request` |
| KB122 | Fixed in part | `both_sides_that_are_restored_at_a_new_address_do_not_pass_over_the_archive` runs the wait for a disputed branch. The other gaps were not reached. |
| KB123 | No fix | The source itself then gives those rows, and the leader cannot tell a jump from a correction: [the argument](../schema-changes/what-masks-and-roles-cannot-do.md). A vote of the voters' clocks was not tried. |
| KB124 | Fixed in part | The list now asks the nodes: `a_replica_that_fails_is_missed_by_every_report…`. The sighting itself was not repeated. |
| KB125 | Not reached | |
| KB126 | Not reached | |
| KB127 | Not reached | |
| KB128 | No bug | [A node that imports serves nobody](../restores/what-a-disaster-still-costs.md), by a reading of the code. The exit now has `a_leader_whose_ingest_meets_a_damaged_row_index_marks_its_data_before_it_exits`. |
| KB129 | Not reached | MySQL's copy and backlog [have been timed](../../measurements/what-the-fixes-of-0-4-1-cost.md). Its live batches, trees and denials have not. |
| KB130 | Not reached | Atlas, `mongodb+srv://` and X.509 are still not run. |
| KB131 | Fixed in part | `a_replica_that_advertises_anothers_name_is_known_by_its_address`. [Left](../erasure/bug-erase-missed-replicas.md): one that starts before its twin. Replicas behind one NAT were not tried. The early write was real, and [is fixed](../write-checkpoints/bug-an-earlier-users-number-released-a-write.md). |
| KB132 | Fixed in part | `a_peer_can_read_the_sample_however_deep_a_request_is`. The other four leads were not taken up. |
