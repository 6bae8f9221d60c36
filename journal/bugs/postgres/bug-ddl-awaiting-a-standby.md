# Half of a transaction, while DDL waited for a standby

Found by an independent test of Postgres as a source, by a model.

## How it showed

`ALTER PUBLICATION … DROP TABLE t` waited for an absent synchronous standby. A transaction that committed locally then
wrote `t` and another table, and tablets got only the other table's half.

## Cause

Decoding follows the catalog in the order of the WAL, and a probe follows it in the order of visibility. Ingest relied on
the stream to bring the invisible commit, but from Postgres 15 a transaction with no published change is left out. And a
change to the publication or to a type locks out no writer.

## Fix

The rows that such a transaction has replaced are still visible, with its id as their `xmax`. The probe and the
description look for those in the publication's catalogs, enum labels, composite types and the schemas of partitioned
tables. An entry that is only added shows as a dead row beside a lock on the publication. The readers of each table
concerned are held until a description shows the outcome.

An ordinary role cannot tell a waiting commit from an open transaction: `pg_xact_status` calls both in progress,
`pg_stat_activity` hides another role's wait, and both have the same locks. So open ones hold too. That also covers the
moment between any commit and its visibility, with no standby at all.

A barrier alone, a commit of ours that waits for the standby, would not do. The standby's answer wakes both sessions,
and ours can probe before the other has run.

## Cost

A table's readers wait while a transaction that republishes it, or alters its type, stays open. The probe reads
`pg_publication_rel` and `pg_enum` twice, and looks up each synced relation once more.

## Tests

`ddl_that_waits_for_a_standby_and_locks_out_no_writer_holds_its_tables_readers`, which failed before, and
`a_change_of_the_publication_that_is_rolled_back_releases_its_readers_and_held_no_others`.
`a_filter_that_was_seen_uncommitted_is_noticed_again_when_its_transaction_ends` used to wait for every hold to end while
its migration was open. It now waits for the copy to end, and judges the same rows.
