# A directory's standby that refuses the login, or a read-only directory, stops the rows of every shard

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Open.** No fix has been tried, and no test here shows it yet.

- **Promise:** docs/failover.md, "While the old primary runs on": if "`default_transaction_read_only` is on, or any listed host refuses the login", then "Rows still flow, but write checkpoints are refused". H9: each source fails over as a single one does. docs/several-sources.md says that shards wait only "while the directory is down". Delay only; no wrong row.
- **Steps:** a Postgres directory with a streaming standby, both in its `uri`; two shards; the manual's first query; one node. Then either (`refusal`) put `host all all 0.0.0.0/0 reject` in the standby's pg_hba.conf and reload, or (`read-only`) `ALTER SYSTEM SET default_transaction_read_only = on` on the directory and reload. Commit on `s1`.
- **Seen:** the commit does not arrive (20 s; it lasts as long as the condition). The directory is shown as `streaming`. The only problem in `status` is "source `s1` waits for `directory`"; the cause is only in a warning that speaks of write checkpoints. Every run.
- **Control:** one database, with the same two conditions: rows flow.
- **Cause (read):** `Markers::note_completeness` takes the least of the last marker and `PrimaryCheck::confirmed`, which a `Confirmation::Withheld` never moves, so the shards' clearance (pipeline/order.rs) stands still. By reading, any failure of new logins (a rotated password) does the same, and a MySQL directory that is a replica (M13: "rows go on") would never let a shard's commit through.
- **Passes if:** rows flow; or, since the wait protects H3, the manual says so and `status` names the cause as a problem. Note that a fix for K5 that withholds more would widen this.
