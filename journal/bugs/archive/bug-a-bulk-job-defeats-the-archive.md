# After a bulk job, a restore from the archive made tablets download everything

**Found by** a tester of 0.5.0. A backfill of 150,000 rows committed, and the app then updated one of them. Every disk was lost before the archive had both. A tablet with none of those rows downloaded all 2,000 rows of another table. No row was wrong.

## Cause

A tablet that is ahead of the archive keeps a bucket only if the replay comes to [the sum that a marker has](../../decisions/archive/an-archive-in-object-storage.md). The lost log had set the backfill aside, and skipped the row that the later commit had overtaken.
The replay defers nothing, so it wrote one more op. There was one sum for all buckets, so nothing after that op was proven. Neither was any checkpoint in the middle of a bulk job, or after a repair.

## Fix

The sum is also kept for each of 32 cohorts, among which definitions are divided by the hash of their names. The proof is the same for a cohort as for the whole, since a bucket's cohort follows from its name. The ancestry gets a `PartialReplay` for the cohorts that match.

Cohorts start at 0, so that those with no op take no room. The whole sum, less the cohorts' sums, is then constant, and says where they began. Cohorts are compared only if that agrees. So a log or a marker of 0.5.0, which has none, counts as one whose cohorts have just begun.

| Design | Why not |
| --- | --- |
| Have the replay defer as the lost log did | What is skipped depends on timing, and nothing records it. |
| Add the skipped ops to the lost log's sum | Their buckets depend on a record that the later commit has replaced. Checkpoints in the middle of the job would still differ. |
| Leave deferred tables out of the sum, and trust that the replay writes a superset | A repair of such a table is in no commit, so that can keep a wrong row. |
| A sum for each definition | It has no bound, and every entry and marker carries the sums. |

## Cost

Beside an archive, each entry's progress and each marker grow by 16 bytes for each cohort that has had an op, so by about 530 bytes at most. Each op hashes its definition's name, which was not measured. A replay may keep another 24 MB of waypoints.
Release 0.5.0 cannot read the new entry of the ancestry, and the gate between releases keeps it from getting one.

## Left

The bulk table's own untouched buckets can still be downloaded, and those of any definition in the same cohort. MySQL's kept marker is compared only as a whole, and MySQL defers nothing.

## Tests

`a_lost_bulk_job_costs_no_bucket_of_other_tables` sent 205 needless rows before, and sends the table's own 5 now. My first form of it sent none: one row was skipped and one edited, so the table's cohort matched at the
end of the backfill. Each cohort may match at another waypoint, and the touched range runs to the last of them.

`a_lost_repair_costs_the_buckets_of_its_table_and_no_others` has lost ops that no replay gives. The rest is `known_issue_a_lost_bulk_job_resets_the_untouched_buckets_of_its_table`.
`a_bucket_is_kept_only_if_it_had_no_lost_op_and_always_if_its_cohort_is_replayed_exactly` draws 20,000 pairs of logs that differ.
