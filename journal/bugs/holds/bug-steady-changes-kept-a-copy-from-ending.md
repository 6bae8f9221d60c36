# Changes that only a copy can follow kept that copy from ever ending

**Found by** the review of 0.5.0's known issues.

**How it showed.** MySQL's logged statements, its huge cascades, and updates of partitions that repeat a key each have a table copied. One that came during the copy made it start again. If they never let up, the table's readers were never served.

| Option | Against |
| --- | --- |
| Let the copy end, and then copy again | The checkpoint between them has the table at an earlier commit than the others |
| Stop the stream for every such copy | One large table stops every tablet for minutes |
| **Stop it once the copy has been put off twice, within a limit** | Every tablet waits for up to a tenth of the readers' wait |

**Fix.** The stream stops at the next copy's snapshot, until the copy has ended and its readers have had 300 ms to wake. The limit is 1 s, or a tenth of their wait, or all of it if every definition is being repaired. After a stop that was too short, there is none until the
limit has doubled. So a copy of 10 s is served about every three minutes.

**Open.** Each such change still costs a copy. DDL beside a `regclass` column is found in the catalog and not in the stream, so stopping the stream does not protect that copy.

**A wrong guess.** The first test ran only on Postgres. A tester found that MySQL's connector took a logged write for DDL, which fails any copy that is under way. It now knows that `INSERT`, `UPDATE`, `DELETE` and `REPLACE` change only rows.

**Test.** `a_copy_that_the_stream_keeps_starting_again_comes_to_go_first`, `a_table_is_served_although_statements_come_faster_than_its_copy_on_mysql`.
