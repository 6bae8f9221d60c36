# Buckets are kept only where the same sources feed them

**Problem.** A fingerprint covers a definition's queries, and not the databases that they read. Release 0.5.0 took equal fingerprints for equal rows in
five places: sharing buckets, takeovers, standbys, the checks for missing tables, and dry runs. Testers found three bugs in plain use.

**Options.**

| Option | Why not |
| --- | --- |
| Put the sources in the fingerprint | Every sharded cluster would download everything at the upgrade, and a shard that fits could no longer join without a deploy. |
| Keep the buckets, and copy each table that gains a reader at the switch | Its readers wait for a copy of any size. A table that loses a reader needs a second mechanism. |
| Refuse such deploys | It is the manual's own way to a second shard. |
| **Count a query whose sources change as edited** | Chosen. |

**Design.** `Layout::reads_alike` says whether two configs read a tag from the same sources. A definition shares another config's buckets only if that holds
for all its tables. Otherwise it gets its own, and may take over the old ones like any edit. So a small new shard costs tablets only its rows. A shard of over a
million rows, or a split, gives new buckets, and nobody waits. No table can gain a reader without a copy, so `Tables::follow_rules` needed no new rule.

**Cost.** Such a deploy copies the tables of unedited queries, on every shard. It was not timed.

**The upgrade** runs once in a cluster that has had several sources: see `deploy/misfed.rs`. Rows of a forgotten table cannot be removed one by one, since an op needs the
table's name, which is lost. So their definitions are built again.

**Guard.** `drawn_changes_of_sources_and_configs_leave_the_sources_rows` draws 14 steps for each seed, on real Postgres: deploys, rollbacks, new shards and directories,
removals, copies of a masked column, and restored or emptied disks. A model of the manual says which databases are read. It does not draw `tenants`.
