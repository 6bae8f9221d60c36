# Tests that changed with the fixes of 0.5.1

A second reader, a model, compared each old test and judge that was changed or deleted between 0.5.0 (2c2c0f79) and 91e0f9ab. The reader had written
none of those changes, and judged by reading, without running the old tests. Files that only gained tests, and calls that only follow a new signature, are left out.

## Weakened

| Test | Change | What is no longer checked, and the remedy |
| --- | --- | --- |
| The simulation's failovers (`postgres/restarts.rs`) | A promoted server's start time was the failover's. It is now always that of the first standbys, or of the last restore that changed the commits. | The usual standby is modelled better. But no seed draws a standby that was made or restarted shortly before its promotion, which is the hard case of the new proof. Draw both. |
| `identity::a_masked_column_that_was_renamed_stays_hidden_after_a_restore_beside_a_failover` | The standby runs before the backup, and is not restarted. | The assertions are the same, but the story was eased until the new rule asks for no `adopt`. The old story has since been restored beside it, with `adopt`, as `…that_is_adopted`. |
| `old_primaries::status_names_a_listed_old_primary_that_runs_on` | It waits for one row, and no longer compares all rows. | Slight. The comparison needs a write checkpoint, which is now rightly withheld. Fence the old primary at the end, and compare. |
| `rules::nulls`, the part on `text_with_its_nulls` | It went with that function. | Slight. It checked the fingerprints after a rollback for five styles of config. Since restored, for the compile that a rollback now uses. |
| `against_powersync::judge`, NULL ids | It excused a missing row with no id in any config with `AS id`. | The row could be missing for any reason. [Since narrowed](../queries/bug-a-user-id-gained-rows-with-no-warning.md) by this reader, whose own change has had no second reader. |

## Rightly changed

| Test | Why |
| --- | --- |
| `tenants::a_deploy_ends_while_moves_overlap`, from 15 s to 120 s | The old test expected the timeout. The sign-ups last at least 398 s, so a deploy that waits for them still fails. It now checks a move afterwards. It does not show that a deploy ends within 15 s. |
| `old_primaries::a_listed_host_that_hangs_or_is_down_stops_no_write_checkpoint` | It asserted the bug. Two tests replace it, and keep the stopped host and the limit of 30 s. |
| `old_primaries::known_issue_two_primaries_take_writes…` | The write to the old primary, and the refusal, are now asserted in `a_write_checkpoint_waits_for_a_listed_standby…`. |
| `old_primaries::no_write_is_confirmed_while_a_listed_host_refuses_the_login` | It ended with a write checkpoint beside two primaries. The fence comes after the refusal that it is about. |
| `leaving::a_stale_copy_is_not_read…` and `an_old_primary_that_is_listed_first…` | They needed a write checkpoint beside a second writable host. The assertions are the same. The wrong host is now fenced before the leader chooses, so these two no longer show the choice between two writable hosts. `old_primaries` and `lost_commits` have such pairs. |
| `lost_commits::a_listed_standby_that_was_promoted_too_early…` | The request to adopt is awaited before the fence. `adopt` itself now runs beside a fenced host. |
| The simulation's `known_issue_a_failover_hides_a_restore…` | It must now pass, and a second recovery is the known issue. The judge's excuse "after a hidden restore" is unchanged, so random seeds would still excuse the mended case. |
| The simulation's branches | A restore that brings commits back now begins a branch. No excuse was added, and `hidden` is still set as before. |
| `identity::published`, a source with no proof | A current record excused it. Now the same process must. No case there has `has_later_write`. |
| `rows::a_table_with_a_key_and_no_id…` | It asserted the id `''`. |
| `groups`, the case "rates" | Its id is now refused. The same sums are compared with Postgres. |
| `operating::nulls::a_config_in_service_keeps_its_rows…` | It asserted that the text of an old rollback changes its meaning. |
| `denials::a_denial_holds_whether…` | `"7"` is now pardoned by 7, and `"07"` is the miss. |
| `meaning`: `a_member_that_a_claim_names…`, and the advice for a range | Three refused forms are now compared with Postgres. The old advice is itself refused now. |
| `known_issue_a_string_matches_the_id_that_it_spells…` | The grant is mended, and the denial is the known issue. |
| MySQL's `a_column_gets_a_new_name_in_two_ways` | The old names are now needed too. |
| The example's deletion that a foreign key refuses | It asserted a false reason. |
| `last_release`, the archive's format | The format is now 3. |

## As strict, or stricter

| Test | Why |
| --- | --- |
| The simulation's judge | It only gained the check of new grants. |
| The simulation's operator | It heeds only problems of the kind `SourceIdentity`, and the one message that asks for `adopt` has that kind. Fewer adoptions excuse fewer lost commits. |
| The simulation's moves | Some homes are misspelt, and are mended before the end. |
| The simulation's digests | They show only that a run repeats. The cause of the change is inferred for seed 209, and not isolated for seed 204. |
| `migrations.rs`, in ingest, MySQL and the fault tests | None of them has changed. |
| MySQL's `failovers_and_restores_cost_only_the_lost_rows` | It runs unfenced too. |
| MySQL's `a_server_that_may_catch_up…` | It demands `Lost` from `find`, where that verdict now is. |
| The contract of sources | One promise now binds every source. The connector in memory reports a gap as the API demands. |
| `denials::a_comparison_that_can_miss…` and `review::a_comparison_that_the_type_defeats…` | A real takes the place of the integer, which is now accepted. |
| The random queries of `meaning` | The pools are wider, so the seeds draw other queries. No excuse was added. |
| Raft's harness | A killed node's writes end before its successor starts, as a process's do. |
| `the_tablets_of_a_frozen_zone_are_timed_from_the_fault` | It removes the line that now cuts streams. |
| The unit tests of `by_key`, `seen` and `catch_up` | The assertions are the same. |
