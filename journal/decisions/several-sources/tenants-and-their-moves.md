# Tenants and their moves

## The problem

An operator moves a tenant by copying its rows to another shard, changing its row in the directory, and deleting the old rows. The three streams arrive in any order. As a plain
union of shards, a tablet downloads the tenant again, and can show it stale, doubled or empty. And a write checkpoint waited for every shard, so one that was down stopped all uploads.

## Whose record a row is

| Option | Against |
| --- | --- |
| One record for all shards, keyed by table, tenant and key, as first designed | A table id tells its source. Copies, truncates, due times, left-out rows and tidying all rely on that, and each would need to know which of a table's rows are its own. |
| Put the tenant in the record's key, so that its rows lie together | 95 bits must hold both. With 47 for the tenant, a table of ten million rows in one tenant has a collision one time in six. |
| Remove the old rows and put the new ones, at one checkpoint | Every tablet downloads the tenant again |
| **Each shard keeps its records. The new home's record takes over the old one's ops.** | 16 bytes in a record, and an entry in the ordered index for each row |

A row's subkey is a hash of its tenant, its table's name and its key, so it is the same on every shard. The ordered index lists, under each tenant, the record that holds each row's ops.
That answers both questions of a move: who has this row's namesake, and which rows are left over. The entry changes only when a row comes or goes.

The design wanted the tenant's column in the replica identity. The record has the tenant, so a delete needs none, and a table with a plain `id` will do.

Joins at ingest are off for sharded tables. A child that is copied before its parent would be removed and put again, so a move would cost more than its differences.

## One rule for the old shard

While a tenant moves, any shard but the one that is heard treats the definitions by tenant as *lapsed*, which already meant "the row stays as it was". So the old shard's deletes leave a
record with ops and no row. A copy, a truncate and a deferred change need no case of their own.

The design added the old shard's touched set to the move, if that shard was inside a commit. That misses a repair or a deferred change that is half done. Instead **a write that is ignored
touches its buckets**. A tablet that reads none of them has exactly the old shard's state, however that came about.

## Where homes are kept

`homes` and `of_user` are compiled to links, as a join's parents are. The row index then has them under any leader, with no new stored form, and a changed link opens the move in the same entry.
A link has at most 1,000 results, so a user with that many tenants waits for every shard.

The moves are entries in the row index too. In the replicated state, which is written whole, a commit that adds 100,000 tenants would have been in every entry until the last was copied.

Until the first copy of `homes` ends, no tenant has a home and none moves, and the shards' copies wait. Otherwise each tenant would begin with a move of its own.

A repair of `homes` may find a move late, after the old shard's deletes were heard. So a hold on `homes` holds the definitions by tenant, and a move that a repair opens touches every bucket.

## One set for each commit

With one touched set for all moves, a tenant with an unknown home would hold every tenant that moved later. With one for each tenant, each would need a copy of what the directory's commit wrote.
So the moves of one commit share a set. A move needs none of the 100 ms that a commit gets before others are published past it, or each new tenant would delay everyone.

A move's ops are in no commit, so like a repair it ends only once a marker names them. A cold start waits for the moves that can end, since a lost log may have ended them.

## Figures

A tenant of 5,000 rows with four writes around its move, and one stream 4 s late, cost a connected tablet 13 to 15 ops. The same writes on one database cost 17.

## What is left

- `verify` starts again whenever a tenant moves, a new one too.
- A new tenant's first rows wait for a marker and a snapshot.
- Shards in MongoDB are refused: a document's tenant is no column, and its snapshot cannot select by one.
