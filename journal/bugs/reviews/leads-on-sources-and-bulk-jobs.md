# What came of the testers' leads on several sources and bulk jobs

The testers of 0.5.0 read these in the code, and had no time to show them. Except where a test is named, the verdicts are from reading too.

## Several sources

| Lead | Verdict |
| --- | --- |
| A source that waits for its clearance counts as moving, and can block the directory's next large commit | Fixed: it no longer counts. It was never reproduced. |
| A stale record clears another's entry among a tenant's members | Fixed: `a_record_that_is_tidied_away_leaves_its_successor_listed` |
| A second cold start forgets a loss, and passes a move | Fixed: `a_loss_counts_through_further_cold_starts_until_one_is_confirmed` |
| A standby comes back with the rows of a source that no longer feeds it | Fixed: configs share buckets only if the same sources feed them |
| After a loss of the disks, a config for one connection is compiled for all | Fixed: the source's record has the layout |
| Old disks take a MySQL shard with `record: optional` for a new one | The same cause as [a restore that forgets an added shard](../several-sources/bug-restore-forgets-an-added-shard.md) |
| A commit beside a table that is being checked stops every tablet | Fixed: `a_source_that_hangs_inside_a_doubtful_commit…` |
| A row that the shards grant overtakes the deletion of a home | Fixed: `a_row_that_the_shards_grant_waits_for_the_deletion_of_its_tenants_home` |
| One tenant's copy holds the shard's other arrivals | [Fixed](../several-sources/bug-one-tenants-copy-held-a-shards-new-tenants.md) |
| Of two shards' rows with one id, a copy cannot know the later | True, and no clock could tell. The manual now says that it is the one that was read later. |
| The source of `homes` may also be a shard, against the manual | Harmless: 98 moves with that layout were right. A refusal would stop configs that work. |
| A copy of `homes` holds every tenant while a shard is down | Meant, and in the manual: a copy cannot see that a tenant has left a shard and come back |
| After a column of `homes` is renamed, the deploy of the new name is refused | **Open.** Nothing proves that the two queries give the same homes. Rename it back, or deploy twice, as for any change of `homes`. |
| A MySQL `bool` that a MongoDB boolean denies is accepted, and denies nothing | [Refused](../queries/bug-a-boolean-of-mongodb-did-not-deny-mysqls.md) |
| A tenant that joins a pool of moves loses the set of a later commit that has moved it again | Fixed: the pool takes the place of the earlier set. No test. |
| A deploy gives new access to a moving tenant's rows before they are hidden | Fixed: it waits for the hiding. No test. |
| A write checkpoint beyond `of_user` passes a new tenant whose shard awaits a deploy | Fixed: it waits for that deploy. No test. |
| Past 64 open sets, tenants with the same misspelt home are freed only together | **Open.** So are those that one commit has moved. `status` names the ones that are left. |
| A shard's table is truncated more often than the directory's lag, and its readers get no checkpoint | **Open,** and reproduced. The catalog shows the rewrite before the stream does, so the table is copied, and the next rewrite comes while that snapshot waits for the directory. `status` names the copy. |

## Bulk jobs

| Lead | Verdict |
| --- | --- |
| The few other rows of a commit that is set aside are not paced | Fixed: `the_few_other_rows…` |
| The hint to defer stays off after `verify` or a copy | Fixed: each chunk renews it |
| A job over many tables starves a reader of them all, and `verify` | Fixed: one clock times all deferred tables, and none is deferred just after all have caught up. The nodes also count starved tablets. |
| A backfill of a new enum column, or beside a `regclass` column, is applied in order | True while the stream's labels or names are in doubt, since each value must then be checked against the catalog of its time. It only delays. |
| A `pg_restore` of one tenant copies its rows before it adds the key | True. Without a key, a later change could not overtake a row, so that commit is applied in order. It only delays. |
| Commits that are set aside come on top of the spool's 4 GB | True, for up to eight. A spool that fails has the stream start again without it. |
| An outline keeps 100,000 declarations, whatever their size | **Open.** It takes a transaction with that many DDL statements on a wide table. |
| A set-aside row follows a parent that moved later | Harmless: the table is held until the later commit has superseded that op |
| A record that moves to key order during a scan stays untidy, so `erase` leaves its large values | Fixed: a table is not scanned while it moves, and a scan that overlapped a move is made again. No test. |
| A lost slot in a delete and reload removes the noted rows before the repair | True. Tablets download those rows again, and the repair holds the table meanwhile. |
