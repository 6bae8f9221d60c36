# Second readings of changed tests

A test that is changed after a failure must stay as strict, and may excuse only a delay or a refusal. These changes had had no such check.
A model that did not write them read each diff and the code around it. It ran nothing, so each verdict rests on reading alone.

## Looser

| Test | Why | Mend |
| --- | --- | --- |
| `random_migrations` (f9c23c74) | While a name does not resolve, the definition may be held or not. If it is not, it may show the rows from before the rename. So a table that silently stops syncing passes, and so does an endless hold. Before, it had to end held. | An unheld definition must end with followed rows. Count the renames that were followed, and set a floor. Mended wherever a checkpoint shows that ingest had seen the name. |
| The oracle on Postgres (483eecc1) | `é` left the values of every text column, because `lower` and `upper` differ from Postgres's under the collation `C`. That difference can give out rows. No accent is drawn for any other collation either. | 1c13a969 has since fixed it within one row, and shows the rest by a test that is expected to fail. Draw accents under ICU too. |
| The oracle on Postgres (1c13a969) | It skips each query that appends a boolean to text, since that gives a digit here and a word in Postgres. That excuses extra rows too. | Refuse the form, and drop the skip. [Done](../../bugs/tests/bug-what-the-oracles-excused.md), as are the next two. |
| The oracle on MySQL: `grants_by_text` | It is meant for an equality of text. But it excuses missing rows in any filter that names a text column and has an even number of kinds of negation, even `length(text_bin) > 1` or `text_ai IS NULL`. | Excuse only a comparison by equality or `LIKE`, and none of lengths. |
| The oracle's `is_reported` (483eecc1) | Any warning excuses every missing row, and that now includes the compiler's, which are about the query's form. One row that cannot be evaluated excuses all the others. Extra rows are never excused. | Leave out the compiler's warnings. In a query of one table, excuse only the rows that failed. |
| `a_tablet_that_waited_for_a_lost_peer_is_no_failure_of_the_replica` (41502b12) | The new order drops no assertion. But a starved replica can end the stream 2 s before the read fails, so the error never reaches the code that would log it. | Test that the error of an unfilled store becomes `NotReady`. Done. |
| `a_copy_that_outlasts_the_log_is_taken_only_once` (89a74c69) | Its assertions are the same, but it turns fills off. So it no longer covers how a replica takes a large copy. | Add the same case for a fill. |
| `a_denial_whose_table_is_out_of_reach_lets_no_row_through` (138504fc) | The drop tests the hold as strictly. But a renamed column of a denial is now followed, and none of the new tests of renames has a denial. | Add that rename, and demand the same rows with no hold. Done. |
| `compaction.test.ts`, the download that is cut (9c352aca) | `downloadPiece` also returns if the device has synced, so nothing shows that the second fold comes in mid-download. The time limit rose from 180 to 600 s, though a device that stores nothing for 60 s still fails. | Done: no device may show a row after either piece. The longer limit stays, since the time follows the browser's speed. |
| Peers of release 0.1 (1c5a64ca) | To refuse them is allowed, so their test could go. But no test of that refusal was found. | Add one. Done. |
| The previous release's program, and a really full disk | Neither test is ignored for failing, but `scripts/test` runs neither. Fixtures and simulated disks do not cover a cluster of two releases. | Build the previous release in a stage of `scripts/test`. |

## As strict

| Test | Why |
| --- | --- |
| `a_record_that_is_changed_cut_repeated_or_out_of_order_yields_nothing` (82515ec4) | It allows more for three bytes of the header, in TLS 1.3 alone, but only the very text that was sent, followed by an error. No altered text passes. |
| The triggers of the fault tests (6316e7f9) | Each adds a wait or a round, and no floor is lowered. The test of the first copy tries five times, but judges every run, and repeats only if its kill came too late. |
| The checker's rules for holds (f58cfa0f) | Both excuses were narrowed, and a planted bug guards one. The excuse for holds has since been deleted. |
| Two races (309691c4) | One waits for a learner to rejoin, and still demands an exact count of rows. The other gives each build its own folder. |
| Two moved tests of upgrades (11f9c339) | The test of files keeps its three assertions. That of lagging columns now also demands the repair, and that a second upgrade changes nothing. |
| The grown load's wait (7070bca8) | It comes before the measurement and is still bounded. A verdict now follows each job. |
| A denial by a wildcard (d20f99a5) | A leak became a refusal, which is demanded in four forms. A wildcard elsewhere in the query must still compile. |
| `a_cold_start_in_doubt_serves_all_but_the_definition_that_is_held` (dee81c07) | It demands bookmarks and the same names, where it demanded new names. Its checks of leaks, the hold and the rows are unchanged. |
| `snapshot-forms.test.ts` (9634f9ee) | The count of buckets is still exact, with the bookmark. Both forms must still have equal contents. |
| `bookmark.test.ts` and `pieces.ts` (2488a28e, 7b6106b4, 9c352aca, 16299dbd) | Every assertion stays, and each piece must now move the stored position. It no longer cuts a device that has stored nothing, which has no progress to keep. A slow device is excused, and one that stops is not. |
| The simulation's judge (63c62143) | A barrier may lack an archived entry only if it began earlier, is on that entry's chain, and has all that was seen before it. The demand then stands, and a unit test breaks each condition. The change was first reported as 3744bd48, which is not in this history. |
| The oracle on MySQL: `json_extract` (4573cb6e) | It allows one more answer, but that must be exactly MySQL's own for the query as written, and have no extra row. |
| The oracle on MongoDB | It excuses missing documents only where values of mixed types are ordered. It shares `is_reported`. |
| MongoDB's collations (1a87cbcd) | Six collations and seven words replace one of each. A denial must give the source's documents, or be refused where that is listed. Only the check that a denial by `lower(…)` is accepted has gone. |
| MySQL's `validate` (e2fbbdd3, db38fe13) | A warning gave way to right rows. A denial that cannot be followed must fail and name its fix, and `each_collation_hides…` compares the accepted ones with MySQL. |
| `an_inequality_hides_every_spelling…` | It compares a tablet's rows with MySQL's, copied and streamed, where only a warning was demanded. |
| `a_renamed_table_keeps_its_rows_and_a_dropped_one_does_not_on_mysql` (250b9165) | A hold is a delay. After it the rows must be the source's, by an exact count of ops. It has no fresh tablet during the hold, which would be worth adding. |
| Postgres's `crashes.rs` | Two cases have no detach pending, since one crash during a detach now costs the slot on purpose. That costs a repair and no rows. The rule of three crashes keeps a test, and a real Postgres must now crash just once. |
| Other holds by a drop or a move (138504fc, f9c23c74) | Each keeps its assertions. Renames of a table, an id, a filter's column and a mask's must now give the source's rows. A missing id is no longer tried with empty disks, and the standby's rollback now compares no rows, since its column returns empty. |
| `known_issue_a_failover_to_a_standby_that_was_away…` (2a6b04c5) | It has the same case and assertion under a narrower name. A standby that keeps up has a test that must pass. |
| `known_issue_a_number_of_which_a_loss…` (ba3eb056), `known_issue_a_tablet_ahead_of_the_archive…` (3e8c2d8f) | What was fixed has tests that must pass, and what is left still demands the full promise. |
| `known_issue_a_backup_younger_than_the_marks…` (b4848d2c) | It has the same assertion. An emptied disk and a backup of 3 s have a test that must pass. |
| `known_issue_a_revocation_waits_for_the_end_of_a_hold` (1191146f) | One test replaces four, because the issue grew: a plain revocation now waits in any hold. It demands the revocation, and excuses nothing. |
| `compare_at_random` in `joins.rs` (b5d6c344) | Its load is lighter: at most ten `TRUNCATE`s during the last `verify`. The old test was wrong, since each can cost one of 20 attempts, and to give up with an error is a refusal. `verify` must still pass, and every checkpoint is compared as before. No test here reaches that limit now. |

## A later reading, of the changes after 1faf5209

Another model read these, and also ran nothing.

### Rejected: an excuse in the simulation's judge

A proposed change let a cold start lack archived entries, if the record had gone back with no sign and the archive was in trouble. **The judge is right as it is.**

- The cluster loses published checkpoints that its archive holds. The disks do look like a power cut's, but to wait for the archive in both cases is only a delay, which is allowed.
  [That was turned down for availability](../../bugs/restores/bug-five-seeds-in-seventeen-thousand.md), so this is an open bug, with a test that is expected to fail.
- The excuse was wider than its case. Any trouble counted: an archive that is full but readable, a little slow, or cut off from another node. Nor did it ask whether the disks had gone back.

### Looser

| Test | Why | Mend |
| --- | --- | --- |
| The checker's `ends_grant` (85a5217e) | A timed grant's end may come at an old checkpoint. But the judge asks only whether one has ended since the tablet's last tick, and not whether this checkpoint removes it. So such a tablet may get stale checkpoints and write checkpoints with no hold, keep the grant, and do so again and again. Rows stay exact, and runs with no shapes are as before. | Demand that the checkpoint lacks a timed bucket which the last one had, and plant a stale one that does not. Done. |
| The checker's count of buckets (85a5217e) | It is still exact, but the server's own names choose between two counts, in any run. | Allow the higher one only with shapes. Done. |
| `a_dump_on_postgres_18_at_the_same_address…` (41bc68ef) | It now uses up 100 transaction ids, like the new case. So the ids alone refuse the dump, and it would pass with no check of OIDs. | Done: in the old case the new server uses them up, and the test fails with no check of OIDs. |
| `forget_a_moment_beside_a_laggard` (176ed2e0) | No assertion has gone, but it no longer waits for the resident tablets to have the last commits. A loss then need not show as a reset. | Wait for those of the nodes that are up. Done. |
| `an_sdk_that_gets_no_new_token…` (0f7b1848) | A whole checkpoint empties a device as well as a diff does, and it must now complete. But the pause now forbids only lines that name the user, where it forbade any diff. | Forbid `checkpoint` there too. Done. |

### As strict

| Test | Why |
| --- | --- |
| `random_migrations` (fa0f4893, 1ff14be8) | Together they are stricter: a name whose owner was seen has one right answer. The second takes that back where a successor may have gone unseen. That needs only a hold, but gets the whole old excuse, with stale rows that are not held. The count of followed renames still has no floor. |
| The simulated record (fba688ff) | The judge is unchanged, and a real record does show that it was written in another run. A rollback within one run still leaves no sign. But the marked one also counts as a further restart of the source, which a real one would not. |
| `a_cold_start_under_slow_clocks…` (176ed2e0, fba688ff) | Only a running node's clock can be shifted, and the source is down until it has been. The token is dated by that clock. The assertion is the same. |
| `against_powersync` (1dd7cad2) | Stricter. A refusal of JSON is excused only in an ordering, and a warning's words excuse nothing. |
| `explain_names_the_missing_parent…` (1bb70a95) | The key is now sealed on purpose. The test demands the user's three values in its place. |
| `a_mask_of_a_name_that_was_never_seen…` (65223aee) | The old expectation stays under the word `unknown`. `hidden` must now withhold every column that it may mean, as `***` does, and `status` must say so. |
| Tablets that return in a hold, in `time.rs` | Stricter. They compare all rows with the source's. The known issue's case must now pass, and a narrower one is expected to fail. |
| `random_holds`, `a_write_in_a_hold_is_released…`, and the simulation's restores and images | Each adds steps, a floor, a bound or an assertion. |
| `a_share_that_is_unmounted_for_a_while_gets_no_gap` | It waits for a reported problem, where it waited for writes under the mount point. The archive must still be sound. |
| `assert_restore_waits_for_a_deploy` | The two old starts come first, and empty disks are added. |
| The known issues of a renamed root and of a verification's ids | Both must now pass. The first no longer accepts a hold. The second infers the new attempt from a count of rows, and reads no file. |
| The oracle's limits (e8a3680e) | They are raised so that larger cases are compared. To pass one still fails the test. |
| `a_row_that_closely_follows_unlogged_ddl…` on MySQL | The same case and assertion must now pass. |
| `known_issue_a_replica_confirms_a_write…` on MySQL | It has the same assertion, for a replica that is connected and lags. The one that is cut off has a test that demands a refusal. |
| `snapshot-forms.test.ts` (42d98912) | The count is still exact. It rose from five to seven, because [sealing](../../bugs/queries/bug-a-plain-twin-named-a-masked-value.md) costs each list one more bucket. |
| Ingest's digests (f4db2b8c) | They only show a change of behaviour, and the seeds are the same. Reading cannot confirm that the new step is their only cause. |
| The checker's allowance of a loss (13fd11ea), and its excuse for ended grants (c01e7892) | Both are stricter. The first lapses once the cluster is healed. |
| `the_first_copy_outlives…` (62a7a826) | The kills are now certain to land in the copy. Over a third of it must still be left, counted in bytes and not rows. |
| The stalled readers (f7eea247) | No assertion changed. It closes only sockets that the node has closed. |
| Starts beside an absent archive (cb3fd212) | Two tests now demand the opposite, a wait. That is the fix's cost and no excuse: they still demand a start with no operator once it answers, and no second download. |
| `keeps its rows and fetches a new token` (12e1074b) | For SDKs that get a paused stream, it demands two more requests for a token in place of the stream's end. |
| The checker's `adopt` on MySQL (bac880a4) | It is given only after a failover or a restore, and only if `status` asks. So a needless request after a lossless failover would pass there. |
| Steady writes on MySQL (bb74bc44) | They compare each checkpoint with one commit, which the known issue's test did not. But they have one writer and 120 s, where it had eight and 2 s. |

## The excuse for a first download that was cut off (e6352b57)

A third model read it. Its case is sound, since a node cannot tell that tablet from one which shows the rows. But it excused any old checkpoint of a fresh tablet that had
been cut off, once one of its grants had ended. The judge now also demands that the checkpoint lacks a timed bucket which the tablet was announced since it last completed one.
A tablet that was not cut off must stay at its own tick. `the_judge_finds_each_bug_planted_in_a_timed_grant` fails without the first demand.
