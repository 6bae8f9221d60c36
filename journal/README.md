# Journal

The journal has one entry for each design decision, large measurement and bug. An entry describes the code of its day, and
[the manual](../docs/README.md) describes today's.

- A [decision](#decisions) gives the problem, the options with their numbers, and what failed. It is in `decisions/AREA/`.
- A [measurement](#measurements) gives the runs behind a figure. It is in `measurements/`.
- A [bug](#bugs) says who found it, how it showed, its cause, the fix with its cost, and its test. It is in `bugs/AREA/`.

| Area | Decisions | Bugs |
| --- | --- | --- |
| Ingest | [decisions](#ingest-decisions) | [bugs](#ingest-bugs) |
| Postgres | [decisions](#postgres-decisions) | [bugs](#postgres-bugs) |
| MySQL | [decisions](#mysql-decisions) | [bugs](#mysql-bugs) |
| MongoDB | [decisions](#mongodb-decisions) | [bugs](#mongodb-bugs) |
| Several sources | [decisions](#several-sources-decisions) | [bugs](#several-sources-bugs) |
| Schema changes | [decisions](#schema-changes-decisions) | [bugs](#schema-changes-bugs) |
| Queries | [decisions](#queries-decisions) | [bugs](#queries-bugs) |
| Deploys | [decisions](#deploys-decisions) | [bugs](#deploys-bugs) |
| Holds and timed grants | [decisions](#holds-and-timed-grants-decisions) | [bugs](#holds-and-timed-grants-bugs) |
| The store and disks | [decisions](#the-store-and-disks-decisions) | [bugs](#the-store-and-disks-bugs) |
| The cluster | [decisions](#the-cluster-decisions) | [bugs](#the-cluster-bugs) |
| Restores and cold starts | [decisions](#restores-and-cold-starts-decisions) | [bugs](#restores-and-cold-starts-bugs) |
| The archive | [decisions](#the-archive-decisions) | [bugs](#the-archive-bugs) |
| Upgrades | [decisions](#upgrades-decisions) | [bugs](#upgrades-bugs) |
| Load and memory | [decisions](#load-and-memory-decisions) | [bugs](#load-and-memory-bugs) |
| The protocol and clients | [decisions](#the-protocol-and-clients-decisions) | [bugs](#the-protocol-and-clients-bugs) |
| Write checkpoints | [decisions](#write-checkpoints-decisions) | [bugs](#write-checkpoints-bugs) |
| Uploads | [decisions](#uploads-decisions) | [bugs](#uploads-bugs) |
| Tokens and revocations | [decisions](#tokens-and-revocations-decisions) | [bugs](#tokens-and-revocations-bugs) |
| Erasure | [decisions](#erasure-decisions) | [bugs](#erasure-bugs) |
| Commands and operations | [decisions](#commands-and-operations-decisions) | [bugs](#commands-and-operations-bugs) |
| Tests | [decisions](#tests-decisions) | [bugs](#tests-bugs) |
| The code and its words | [decisions](#the-code-and-its-words-decisions) | |
| Reviews of a release | | [bugs](#reviews-of-a-release-bugs) |

## Decisions

### Ingest: decisions

| Entry | Status |
| --- | --- |
| [One way to reconcile](decisions/ingest/one-way-to-reconcile.md) | Current |
| [Ingest as events in and actions out](decisions/ingest/ingest-without-io.md) | Current |
| [Ingest in parts that own their state](decisions/ingest/ingest-in-parts.md) | Current |
| [Never undo a log entry](decisions/ingest/roll-forward-only.md) | Current |
| [The row index](decisions/ingest/the-row-index.md) | Storage replaced by [an-index-made-for-the-job](decisions/ingest/an-index-made-for-the-job.md) |
| [A row index made for the job](decisions/ingest/an-index-made-for-the-job.md) | Current |
| [Verifying every node at one checkpoint, while writes go on](decisions/ingest/verify-while-serving.md) | Current |
| [The stream behind a copy](decisions/ingest/the-stream-behind-a-copy.md) | Current |
| [A cheaper leader](decisions/ingest/a-cheaper-leader.md) | Continued in the next three |
| [A leader's long tail](decisions/ingest/a-leaders-long-tail.md) | Current |
| [The row index in memory](decisions/ingest/the-row-index-in-memory.md) | Current |
| [Full packets at the rated load](decisions/ingest/full-packets-at-the-rated-load.md) | Current |
| [A copy's notes on disk](decisions/ingest/a-copys-notes-on-disk.md) | Current |
| [Busy records in a large index](decisions/ingest/busy-records-in-a-large-index.md) | Current |
| [What limits a copy](decisions/ingest/what-limits-a-copy.md) | Current |
| [The source boundary](decisions/ingest/the-source-boundary.md) | Current |
| [Comparing a table in key order](decisions/ingest/comparing-in-key-order.md) | Current |
| [The row index by the page, and in segments](decisions/ingest/the-row-index-by-the-page.md) | Current |
| [Reading ahead of a commit](decisions/ingest/reading-ahead-of-a-commit.md) | Current |
| [Removing deleted rows at the commit](decisions/ingest/removing-rows-at-the-commit.md) | Current |
| [Letting a table fall behind during a bulk job](decisions/ingest/deferring-bulk-changes.md) | Current |
| [Lookups whose answer is known](decisions/ingest/lookups-that-are-known.md) | Current |
| [One way to connect](decisions/ingest/one-way-to-connect.md) | Current |
| [What a bulk job's own readers wait for](decisions/ingest/what-a-bulk-jobs-readers-wait-for.md) | Current |
| [The row index in key order](decisions/ingest/the-row-index-in-key-order.md) | Current |
| [Verifying by sums](decisions/ingest/verifying-by-sums.md) | Current |
| [Always caching busy records](decisions/ingest/always-caching-busy-records.md) | Current |
| [A failure that recurs gets another remedy, and each fallback ends](decisions/ingest/a-failure-that-recurs.md) | Current |

### Postgres: decisions

| Entry | Status |
| --- | --- |
| [Reading the slot](decisions/postgres/reading-the-slot.md) | Current |
| [Silence on the stream](decisions/postgres/silence-on-the-stream.md) | Current |
| [One login for every Postgres connection, under a pinned search path](decisions/postgres/connecting-as-psql-does.md) | Current |
| [Copying with SELECT](decisions/postgres/copying-with-select.md) | Current |
| [Copying without a slot](decisions/postgres/copying-without-a-slot.md) | Waiting for no open transaction replaced by [writes-that-are-open-during-ddl](decisions/schema-changes/writes-that-are-open-during-ddl.md) |
| [If `validate` passes, the node becomes ready](decisions/postgres/what-validate-promises.md) | Current |
| [A copy across snapshots](decisions/postgres/a-copy-across-snapshots.md) | Current |
| [A restart point without the function](decisions/postgres/a-restart-point-without-the-function.md) | Current |
| [Spooling open transactions](decisions/postgres/spooling-open-transactions.md) | Current |

### MySQL: decisions

| Entry | Status |
| --- | --- |
| [MySQL: cascades that the binlog leaves out](decisions/mysql/mysql-cascades.md) | Current |
| [MySQL: the connection and the values](decisions/mysql/mysql-connections.md) | Current |
| [MySQL: following a database that we cannot write, and that names no columns](decisions/mysql/mysql-without-writing.md) | Current |

### MongoDB: decisions

| Entry | Status |
| --- | --- |
| [MongoDB: whole transactions, with or without post-images](decisions/mongodb/mongodb-transactions-and-lookups.md) | Current |
| [Documents in sync rules, and what an absent field may decide](decisions/mongodb/documents-and-absent-fields.md) | Current |

### Several sources: decisions

| Entry | Status |
| --- | --- |
| [A source's state, apart from the cluster's](decisions/several-sources/a-sources-state-apart-from-the-clusters.md) | Current |
| [Several sources in one log](decisions/several-sources/several-sources-in-one-log.md) | Current |
| [Tags and shards in the compiler](decisions/several-sources/tags-and-shards-in-the-compiler.md) | Current |
| [Touched sets](decisions/several-sources/touched-sets.md) | Current |
| [Tenants and their moves](decisions/several-sources/tenants-and-their-moves.md) | Current |
| [One shard's trouble](decisions/several-sources/one-shards-trouble.md) | Current |
| [Who waits for a source](decisions/several-sources/who-waits-for-a-source.md) | Current |

### Schema changes: decisions

| Entry | Status |
| --- | --- |
| [No commit before the DDL that preceded it](decisions/schema-changes/ddl-that-streams-nothing.md) | The comparison of descriptions replaced by [proving-ddl-harmless](decisions/schema-changes/proving-ddl-harmless.md) |
| [Prove a migration harmless, or copy](decisions/schema-changes/proving-ddl-harmless.md) | Its rules for open writes and partitions replaced by [writes-that-are-open-during-ddl](decisions/schema-changes/writes-that-are-open-during-ddl.md) and [a-witness-for-partitions](decisions/schema-changes/a-witness-for-partitions.md) |
| [Tables that join and leave unseen](decisions/schema-changes/tables-that-pass-unseen.md) | Current |
| [Two faults that 96 seeds did not reach](decisions/schema-changes/names-that-outlive-their-column.md) | Current |
| [Columns that decide nothing](decisions/schema-changes/columns-that-decide-nothing.md) | Current |
| [Dropped, or swapped and renamed](decisions/schema-changes/dropped-or-renamed.md) | Current |
| [Writes that are open during DDL](decisions/schema-changes/writes-that-are-open-during-ddl.md) | Current |
| [What the catalog cannot prove of a partition](decisions/schema-changes/a-witness-for-partitions.md) | Current |
| [Counting the catalog's dead rows](decisions/schema-changes/counting-dead-catalog-rows.md) | Current |
| [Values that name objects](decisions/schema-changes/values-that-name-objects.md) | Current |
| [Beside a mask, `*` is pinned](decisions/schema-changes/pinning-the-star.md) | Current |
| [Follow renames by identity](decisions/schema-changes/following-renames.md) | Current |
| [A deploy fixes how ids are made](decisions/schema-changes/a-deploy-fixes-how-ids-are-made.md) | Current |

### Queries: decisions

| Entry | Status |
| --- | --- |
| [One plan for both rule languages](decisions/queries/one-plan-for-rules.md) | Current |
| [Bounding the rules compiler](decisions/queries/bounding-the-compiler.md) | Current |
| [When SQL and the peer disagree](decisions/queries/sql-or-the-peer.md) | One reading for all editions replaced by [three-dialects](decisions/queries/three-dialects.md) |
| [Three dialects, and a warning for the rest](decisions/queries/three-dialects.md) | Current |
| [Trees and denials are routes within a route](decisions/queries/trees-and-denials.md) | Current |
| [A denial by id is kept at ingest, and a subscription fails alone](decisions/queries/denials-at-ingest.md) | Current |
| [A user with two roles saw fewer columns than with one](decisions/queries/two-roles-give-less-than-one.md) | Current |
| [Operators follow their columns' types](decisions/queries/operators-follow-types.md) | Replaced by [one-closed-table-of-types](decisions/queries/one-closed-table-of-types.md) |
| [Joins to parents and shares are kept at ingest](decisions/queries/joins-at-ingest.md) | Current |
| [More forms are joined](decisions/queries/more-joins.md) | Current |
| [NULL as the source means it](decisions/queries/null-as-the-source-means-it.md) | Current |
| [One closed table chooses each operator, and refuses the rest](decisions/queries/one-closed-table-of-types.md) | Current |
| [The first rows and the totals of each group are kept at ingest](decisions/queries/groups-at-ingest.md) | Current |
| [A table with a key and no `id` gets ids of its key, and queries can round](decisions/queries/ids-of-keys-and-functions-for-tiles.md) | Current |
| [Selected values follow the source](decisions/queries/selected-values-follow-the-source.md) | Current |
| [The last rare forms](decisions/queries/the-last-rare-forms.md) | Current |
| [A JSON member meets a claim as text](decisions/queries/a-member-meets-a-claim-as-text.md) | Current |
| [Claims as apps write them](decisions/queries/claims-as-apps-write-them.md) | Current |
| [The listed differences from the source](decisions/queries/the-listed-differences.md) | Current |
| [A user's id is text, and also its integer](decisions/queries/a-user-id-is-text-and-its-integer.md) | Current |
| [Strings that look like ids](decisions/queries/strings-that-look-like-ids.md) | Current |
| [How a node follows MySQL's collation in a grant](decisions/queries/grants-by-collation.md) | Current |

### Deploys: decisions

| Entry | Status |
| --- | --- |
| [What identifies a definition](decisions/deploys/fingerprints-of-definitions.md) | New buckets for every edit replaced by [keeping-buckets-through-an-edit](decisions/deploys/keeping-buckets-through-an-edit.md) |
| [Keeping buckets through an edit](decisions/deploys/keeping-buckets-through-an-edit.md) | Current |
| [A deploy may not trade a table for a typing mistake](decisions/deploys/a-misspelt-table.md) | Current |
| [A way back from a deploy](decisions/deploys/a-way-back-from-a-deploy.md) | Current |
| [Who gains from a deploy](decisions/deploys/who-gains-from-a-deploy.md) | Current |
| [Generating the client schema](decisions/deploys/generating-the-client-schema.md) | Current |
| [Checking a config without a node](decisions/deploys/checking-a-config-without-a-node.md) | Current |
| [A config has one stored meaning](decisions/deploys/one-stored-meaning.md) | Current |
| [Buckets are kept only where the same sources feed them](decisions/deploys/same-sources-same-buckets.md) | Current |

### Holds and timed grants: decisions

| Entry | Status |
| --- | --- |
| [Serve held tablets the last checkpoint before the hold](decisions/holds/serving-held-tablets.md) | Replaced by [held-tablets-wait](decisions/holds/held-tablets-wait.md) |
| [A held tablet gets an exact checkpoint, or waits](decisions/holds/held-tablets-wait.md) | Current |
| [Holds for one tenant](decisions/holds/holds-for-one-tenant.md) | Current |
| [Time in the rules](decisions/holds/time-in-rules.md) | Current |
| [Nodes end the grants that ingest has filed](decisions/holds/deadlines.md) | Current |
| [A row that can only leave keeps no draft](decisions/holds/rows-that-can-only-leave.md) | Current |

### The store and disks: decisions

| Entry | Status |
| --- | --- |
| [A layout made for bucket logs, or a general LSM library](decisions/store/bucket-store-layout.md) | Replaced by [a-store-for-cloud-disks](decisions/store/a-store-for-cloud-disks.md) |
| [Freeing the disk in lanes](decisions/store/lanes-and-passes.md) | Replaced by [a-store-for-cloud-disks](decisions/store/a-store-for-cloud-disks.md) |
| [A store for cloud disks](decisions/store/a-store-for-cloud-disks.md) | Current, as amended by [a-dictionary-that-forgets](decisions/store/a-dictionary-that-forgets.md) and [groups-from-sessions](decisions/store/groups-from-sessions.md) |
| [Groups from sessions](decisions/store/groups-from-sessions.md) | Current |
| [Leave garbage out when reading, not only when compacting](decisions/store/strip-at-read-time.md) | Current |
| [Keep a slow reader's rows by pinning its buckets](decisions/store/pins-not-snapshots.md) | Current |
| [Make the download fit the count](decisions/store/an-exact-count.md) | Current |
| [A dictionary that forgets](decisions/store/a-dictionary-that-forgets.md) | Current |
| [What a change costs the store](decisions/store/what-a-change-costs-the-store.md) | Current |
| [Indexes by the page](decisions/store/indexes-by-the-page.md) | Current |
| [Merging in segments](decisions/store/merging-in-segments.md) | Current |
| [Packing a row once, on the leader](decisions/store/packing-on-the-leader.md) | Current |
| [One gate for the disk](decisions/store/one-gate-for-the-disk.md) | Current |

### The cluster: decisions

| Entry | Status |
| --- | --- |
| [Every node applies every write](decisions/cluster/every-node-applies-every-write.md) | Current |
| [Raft decides what is committed, and nothing else](decisions/cluster/raft-only-commits.md) | Current |
| [Formats of our own, on disk and between nodes](decisions/cluster/formats-of-our-own.md) | Current |
| [Writing a first copy less often](decisions/cluster/writing-a-first-copy-less-often.md) | Current |
| [Feeding replicas in batches](decisions/cluster/feeding-in-batches.md) | Current |
| [A log sized by the data, and cheap on a replica](decisions/cluster/a-cheap-log.md) | Current |
| [Which node is this?](decisions/cluster/names-and-the-roster.md) | Current |
| [Copying a node as files, and resuming](decisions/cluster/copying-files.md) | The choice of source replaced by [copies-in-a-tree](decisions/cluster/copies-in-a-tree.md) |
| [New replicas pass a copy on](decisions/cluster/copies-in-a-tree.md) | Current |
| [Telling a late peer from a dead one](decisions/cluster/late-or-dead.md) | Current |
| [Staleness is measured without comparing clocks](decisions/cluster/staleness.md) | Current |
| [How a node stops: by a drain, or all at once](decisions/cluster/stopping-a-node.md) | Current |
| [A planned restart that costs no tablet its retry wait](decisions/cluster/restarts-without-a-retry-wait.md) | Current |
| [A backlog behind the log](decisions/cluster/a-backlog-behind-the-log.md) | Current |
| [One failure detector, and peers that are too old](decisions/cluster/one-failure-detector.md) | Current |
| [Serving without a majority](decisions/cluster/serving-without-a-majority.md) | Current |
| [Serving before the copy arrives](decisions/cluster/serving-before-the-copy-arrives.md) | Current |
| [Zones and regions](decisions/cluster/zones-and-regions.md) | Current |
| [A takeover in ten round trips](decisions/cluster/a-takeover-in-ten-round-trips.md) | Current |

### Restores and cold starts: decisions

| Entry | Status |
| --- | --- |
| [A restore that a failover hides has no fix at a fair price](decisions/restores/a-restore-that-a-failover-hides.md) | Current |
| [A download that outlived its checkpoint](decisions/restores/a-download-that-outlived-its-checkpoint.md) | Current |
| [A restarted voter must be admitted](decisions/restores/admitting-a-restarted-voter.md) | The cold start replaced by [a-majority-and-a-witness](decisions/restores/a-majority-and-a-witness.md) |
| [A majority and a witness start the cluster](decisions/restores/a-majority-and-a-witness.md) | Current |
| [Postgres keeps a second cluster out](decisions/restores/a-second-cluster.md) | Current |
| [What Postgres remembers for us](decisions/restores/a-record-in-postgres.md) | Current |
| [What the record may say, and who waits for it](decisions/restores/what-the-record-may-say.md) | Current |
| [The tablet says which history it is from](decisions/restores/the-tablet-says-which-history-it-is-from.md) | Current |
| [A standby region without an archive](decisions/restores/a-standby-region-without-an-archive.md) | Current |
| [Starting only on evidence](decisions/restores/starting-only-on-evidence.md) | Current |
| [A source is read only on proof](decisions/restores/a-source-is-read-only-on-proof.md) | Current |
| [Inferences, and a write that follows the last change](decisions/restores/inferences-and-follow-ups.md) | Current |
| [A config of 0.5.0 on empty disks, beside a MySQL that keeps no record](decisions/restores/a-start-that-nothing-remembers.md) | Current |
| [A dump is not guessed from what happens to the app's tables](decisions/restores/no-guessing-of-dumps.md) | Current |

### The archive: decisions

| Entry | Status |
| --- | --- |
| [An archive in object storage](decisions/archive/an-archive-in-object-storage.md) | Current |
| [The time to serve after a restore still grows with the data](decisions/archive/time-to-serve-after-a-restore.md) | Current |
| [Who uploads the image](decisions/archive/who-uploads-the-image.md) | Current |
| [Restoring the archive when the source keeps no record](decisions/archive/archive-without-a-record.md) | Current |
| [The archive's pause after a reboot](decisions/archive/the-archives-pause-after-a-reboot.md) | Current |

### Upgrades: decisions

| Entry | Status |
| --- | --- |
| [Converting older state in one place](decisions/upgrades/older-state-in-one-place.md) | Current |
| [One gate between releases](decisions/upgrades/one-gate-between-releases.md) | Current |

### Load and memory: decisions

| Entry | Status |
| --- | --- |
| [Live updates before downloads](decisions/load/live-before-downloads.md) | The order of work replaced by [past-capacity](decisions/load/past-capacity.md) |
| [When a node is late](decisions/load/when-a-node-is-late.md) | Referrals and pacing replaced by [past-capacity](decisions/load/past-capacity.md) |
| [Past capacity](decisions/load/past-capacity.md) | Current, but its rules for referrals and holds are replaced by [evening-out-unequal-nodes](decisions/load/evening-out-unequal-nodes.md) |
| [Evening out unequal nodes](decisions/load/evening-out-unequal-nodes.md) | Current |
| [Where a herd's commits wait, and who waits beside a crowd](decisions/load/where-a-herds-commits-wait.md) | Current |
| [One memory budget, and fair shares](decisions/load/one-budget.md) | Current |
| [Lookups that change op by op](decisions/load/shared-lookups.md) | Current |
| [Huge pages are off](decisions/load/memory-and-huge-pages.md) | The allocator replaced by [a-tablets-memory](decisions/load/a-tablets-memory.md) |
| [The store's share of a replica's memory](decisions/load/the-stores-memory.md) | Current |
| [A tablet's memory](decisions/load/a-tablets-memory.md) | Continued in [a-tablet-in-a-wave](decisions/load/a-tablet-in-a-wave.md) |
| [Taking the socket from the HTTP library](decisions/load/taking-the-socket-over.md) | Current |
| [What a served row costs](decisions/load/what-a-row-costs.md) | Current |
| [A tablet's CPU: four tries that gained little](decisions/load/a-tablets-cpu.md) | Continued in [a-tablet-in-a-wave](decisions/load/a-tablet-in-a-wave.md) |
| [A tablet in a wave](decisions/load/a-tablet-in-a-wave.md) | Current |
| [The wave on two cores](decisions/load/the-wave-on-two-cores.md) | Current |
| [Live updates in batches](decisions/load/live-updates-in-batches.md) | Current |
| [Passages: lines that a crowd shares](decisions/load/passages.md) | Current |
| [Profile-guided builds](decisions/load/profile-guided-builds.md) | Current |
| [Laps, and fewer thread switches](decisions/load/laps-and-thread-switches.md) | Current |
| [Crowds in which each tablet has its own subset](decisions/load/crowds-with-their-own-subsets.md) | Current |
| [Laps are spaced only on a busy node](decisions/load/laps-only-when-busy.md) | Current |
| [Delays that follow the load](decisions/load/delays-that-follow-the-load.md) | Replaced by the next |
| [One wait for a commit](decisions/load/one-wait-for-a-commit.md) | Current |
| [What a live update still costs](decisions/load/what-a-live-update-still-costs.md) | Current |
| [What downloads know to be superseded](decisions/load/what-downloads-know-to-be-superseded.md) | Current |
| [A cheaper reconnect](decisions/load/a-cheaper-reconnect.md) | Current |
| [Who goes first on a full node](decisions/load/who-goes-first-on-a-full-node.md) | Current |

### The protocol and clients: decisions

| Entry | Status |
| --- | --- |
| [Progress in a catch-up, and the id of a CLEAR](decisions/serving/progress-in-a-catch-up.md) | Current |
| [A deflate encoder of our own](decisions/serving/a-deflate-of-our-own.md) | Current |
| [One zstd frame, from pieces that are compressed once](decisions/serving/one-zstd-frame.md) | Current |
| [Long, sorted lines for the device](decisions/serving/lines-for-the-device.md) | The cutting of lines replaced by [long-lines-that-tablets-share](decisions/serving/long-lines-that-tablets-share.md) and [fragments-for-slow-links](decisions/serving/fragments-for-slow-links.md) |
| [Long lines that tablets share](decisions/serving/long-lines-that-tablets-share.md) | Current |
| [No timeout depends on a line's length](decisions/serving/fragments-for-slow-links.md) | Current |
| [Bytes and round trips on a mobile link](decisions/serving/bytes-on-a-mobile-link.md) | Current |
| [TLS tickets that any node takes](decisions/serving/tickets-for-any-node.md) | Current |
| [Behind real proxies](decisions/serving/behind-real-proxies.md) | Current |
| [A finished database](decisions/serving/a-finished-database.md) | The download replaced by [snapshots-in-parts](decisions/serving/snapshots-in-parts.md) |
| [Snapshots in parts, and packed](decisions/serving/snapshots-in-parts.md) | Current |
| [An example that gets copied](decisions/serving/an-example-that-gets-copied.md) | Current |
| [An upload path to copy](decisions/serving/an-upload-path-to-copy.md) | Current |
| [Back to rustls's records](decisions/serving/back-to-rustls-records.md) | Current |
| [Long values, compressed once](decisions/serving/long-values-compressed-once.md) | Current |
| [A package for uploads](decisions/serving/a-package-for-uploads.md) | Current |
| [Deflate with vectors, and cheaper rows](decisions/serving/deflate-with-vectors.md) | Current |
| [A tablet's reads, and deflate with AVX2](decisions/serving/a-tablets-reads-and-avx2.md) | Current |

### Write checkpoints: decisions

| Entry | Status |
| --- | --- |
| [Write checkpoints that nobody recorded](decisions/write-checkpoints/write-checkpoints-that-nobody-recorded.md) | Current |

### Uploads: decisions

| Entry | Status |
| --- | --- |
| [Naming a write](decisions/uploads/naming-a-write.md) | Current |
| [Columns that triggers fill](decisions/uploads/columns-that-triggers-fill.md) | Current |

### Tokens and revocations: decisions

| Entry | Status |
| --- | --- |
| [Tables for a token's key, built and removed](decisions/access/tables-for-a-tokens-key.md) | Removed |
| [Why tokens are checked without a JWT library](decisions/access/no-jwt-library.md) | Current |
| [Keys that fail quietly](decisions/access/keys-that-fail-quietly.md) | Current |
| [What a reload changes, and who may ask](decisions/access/reloading-secrets.md) | Current |
| [Where the list of devices and the revocations live](decisions/access/devices-and-revocations.md) | Current |
| [Revoking several devices at once](decisions/access/revoking-several-devices-at-once.md) | Current |

### Erasure: decisions

| Entry | Status |
| --- | --- |
| [Erasing a row from every disk](decisions/erasure/erasure.md) | The meaning of Done replaced by [an-erasure-that-can-be-believed](decisions/erasure/an-erasure-that-can-be-believed.md) |
| [An erasure that can be believed](decisions/erasure/an-erasure-that-can-be-believed.md) | Current |

### Commands and operations: decisions

| Entry | Status |
| --- | --- |
| [An unknown key in `service.yaml` is a notice, unless it guards access](decisions/operating/unknown-keys.md) | Current |
| [What `explain` may claim](decisions/operating/what-explain-may-claim.md) | Current |
| [Rows that nearly grant a bucket](decisions/operating/rows-that-nearly-grant.md) | Current |
| [A line for each stream that ends](decisions/operating/a-line-for-each-stream.md) | Current |
| [A static program, and its image](decisions/operating/a-static-program-and-its-image.md) | Current |
| [Testing a Helm chart with no container runtime](decisions/operating/a-chart-without-a-cluster.md) | Current |
| [Ephemeral replicas](decisions/operating/ephemeral-replicas.md) | Current |
| [Cutting a silent node's streams](decisions/operating/cutting-a-silent-nodes-streams.md) | Current |
| [A balancer in a herd](decisions/operating/a-balancer-in-a-herd.md) | Current |

### Tests: decisions

| Entry | Status |
| --- | --- |
| [Judging tablets without trusting the server](decisions/tests/judging-tablets.md) | Current |
| [Checking histories](decisions/tests/checking-histories.md) | Current |
| [Two or three faults at once](decisions/tests/faults-together.md) | Current |
| [Faults that the random drill missed](decisions/tests/faults-in-the-store.md) | Current |
| [One disk trait, and what torn writes found](decisions/tests/one-disk-trait.md) | Current |
| [A runtime for each simulated node](decisions/tests/simulating-the-cluster.md) | Its gaps and failing seeds are settled in [three-seeds-and-two-gaps](decisions/tests/three-seeds-and-two-gaps.md) |
| [Three seeds, and two gaps at a cold start](decisions/tests/three-seeds-and-two-gaps.md) | Current |
| [Model-checking the code that decides](decisions/tests/checking-the-recovery-model.md) | Current |
| [Random migrations](decisions/tests/random-migrations.md) | Current |
| [Testing with the stock SDKs](decisions/tests/testing-with-stock-sdks.md) | Current |
| [Fills, the backlog and zones under an independent test](decisions/tests/fills-under-an-independent-test.md) | Current |
| [Disasters in the simulation and the checker](decisions/tests/simulating-disasters.md) | Current |
| [Which tests of disasters could fail](decisions/tests/tests-of-disasters-that-could-not-fail.md) | Current |
| [The promises of 0.4.0, and how each was checked](decisions/tests/promises-of-0-4-0.md) | Current |
| [Installs and upgrades, checked for 0.5.0](decisions/tests/installs-and-upgrades-checked-for-0-5.md) | Current |
| [The promises of 0.5, checked on the new queries and the other sources](decisions/tests/promises-checked-for-0-5-queries-and-other-sources.md) | Current |
| [The promises of 0.5.0, checked on Postgres and shards](decisions/tests/promises-checked-for-0-5-postgres-and-shards.md) | Current |
| [The last checks of 0.5.0](decisions/tests/the-last-checks-of-0-5-0.md) | Current |
| [Second readings of changed tests](decisions/tests/second-readings.md) | Current |
| [One simulation of the cluster and ingest](decisions/tests/one-simulation-of-the-cluster-and-ingest.md) | Current |
| [Several sources in the simulation and the checker](decisions/tests/several-sources-in-the-simulation.md) | Current |
| [Comparing drawn queries with the real sources](decisions/tests/comparing-with-the-real-sources.md) | Current |

### The code and its words: decisions

| Entry | Status |
| --- | --- |
| [One meaning to a word, and a manual by task](decisions/code/one-meaning-to-a-word.md) | Current |
| [Circles of imports that came back](decisions/code/circles-of-imports-that-came-back.md) | Current |
| [One meaning for each word](decisions/code/one-meaning-for-each-word.md) | Current |
| [Work set aside after 0.4.0](decisions/code/work-set-aside-after-0-4-0.md) | Current |

## Measurements

| Entry | Status |
| --- | --- |
| [The wave, beside 0.4.1](measurements/the-wave-beside-0-4-1.md) | Current |
| [The product's lines in 0.5.0](measurements/the-lines-of-0-5-0.md) | Current |
| [Writing 100,000 changes a second to one Postgres](measurements/load-generator.md) | Current |
| [The baseline: classic compaction](measurements/baseline.md) | Current |
| [One node against PowerSync Service](measurements/against-the-peer.md) | Current |
| [Every load against two releases](measurements/every-load-against-two-releases.md) | Current |
| [Every run of that comparison](measurements/every-load-every-run.md) | Current |
| [What compaction costs, and what it does not](measurements/what-compaction-costs.md) | Current |
| [Looking for the worst shape](measurements/odd-shapes.md) | Figures of ad2855b |
| [What the full fleet showed](measurements/the-fleet-at-full-size.md) | Figures of ad2855b |
| [Figures of earlier releases](measurements/figures-of-earlier-releases.md) | Figures of ad2855b and 5e751ae |
| [One node's share of the wave](measurements/one-nodes-share.md) | Current |
| [The wave on the fleet, asked again](measurements/the-wave-asked-again.md) | Current |
| [The grown load](measurements/the-grown-load.md) | Current |
| [Every load against release 0.3](measurements/every-load-against-0-3.md) | Current |
| [Release 0.4 against three others](measurements/release-0-4-against-three-others.md) | Current |
| [What the fixes of 0.4.1 cost](measurements/what-the-fixes-of-0-4-1-cost.md) | Current |
| [The fleet of 0.4.0](measurements/the-fleet-of-0-4-0.md) | Current |
| [Where the time goes](measurements/where-the-time-goes.md) | Current |
| [The fleet of 0.5.0](measurements/the-fleet-of-0-5-0.md) | Current |
| [Release 0.5 against three others](measurements/release-0-5-against-three-others.md) | Current |
| [Figures of 0.4.0](measurements/figures-of-0-4-0.md) | Figures of 0.4.0 |
| [What joins and midnights still cost](measurements/what-joins-still-cost.md) | Current |
| [A lost zone and a capped disk in the benchmark](measurements/a-lost-zone-and-a-capped-disk-in-the-benchmark.md) | Current |
| [At the limits of 0.5.1](measurements/at-the-limits-of-0-5-1.md) | Current |
| [A lost zone on one machine](measurements/a-lost-zone-on-one-machine.md) | Current |
| [One node's share, beside 0.5.0](measurements/one-nodes-share-of-0-5-1.md) | Current |
| [The fleet of 0.5.1](measurements/the-fleet-of-0-5-1.md) | Current |

## Bugs

The release is the one that brought the fix. Many bugs were made and fixed between two releases, so no user met them.

| State | Meaning |
| --- | --- |
| Open | It is among the [known issues](../docs/known-issues.md). |
| No fix | The entry argues that no fix is possible. [The guarantees](../docs/guarantees.md) list such cases. |
| Seen once | It did not happen again, and its cause is unknown. |
| Likely fixed | A likely cause was removed, but the failure was never reproduced. |
| Fixed in part | A case that remains is among the known issues, or with the guarantees. |
| Fixed | The known issues list nothing of it. If the entry names a remainder, a later entry may have the fix. |

### Ingest: bugs

| Entry | State | Release |
| --- | --- | --- |
| [The stalls at full size, and those that stay](bugs/ingest/the-stalls-that-stay.md) | Open | |
| [Three limits that stay](bugs/ingest/three-limits-that-stay.md) | Open | |
| [One migration over many tables stopped every tablet for good](bugs/ingest/bug-migration-of-many-tables-stops-the-cluster.md) | Fixed | 0.3.0 |
| [One row took every leader past its memory, or stalled it](bugs/ingest/bug-one-row-stops-the-cluster.md) | Fixed | 0.3.0 |
| [A row with a JSON map of its members' roles was left out](bugs/ingest/bug-role-map-over-the-limit.md) | Fixed | 0.3.0 |
| [A deposed leader panicked at its successor's rows](bugs/ingest/bug-a-deposed-leader-panicked-at-its-successors-rows.md) | Fixed | 0.4.0 |
| [On MongoDB, a leader that stepped down could die](bugs/ingest/bug-a-former-leader-died-with-its-runtime.md) | Fixed | 0.4.0 |
| [A list of things was served as if it were one share](bugs/ingest/bug-a-list-was-served-as-one-share.md) | Fixed | 0.4.0 |
| [A table that was only named like a parent lost users their rows](bugs/ingest/bug-parent-key-that-repeats.md) | Fixed | 0.4.0 |
| [A transaction of wide rows takes a node past its memory budget](bugs/ingest/bug-wide-rows-pass-the-budget.md) | Fixed | 0.4.0 |
| [A migration of many tables stalled everyone for longer](bugs/ingest/bug-a-migration-of-many-tables-stalled-longer.md) | Fixed | 0.4.1 |
| [Limits counted the wrong copies](bugs/ingest/bug-limits-counted-the-wrong-copies.md) | Fixed | 0.4.1 |
| [Links outgrew an entry, and ingest stopped for good](bugs/ingest/bug-links-outgrew-an-entry.md) | Fixed | 0.4.1 |
| [One table's description stopped all sync](bugs/ingest/bug-one-description-stopped-everyone.md) | Fixed | 0.4.1 |
| [One statement outgrew the leader's memory](bugs/ingest/bug-one-statement-outgrew-the-leader.md) | Fixed | 0.4.1 |
| [The record's write queued behind a slow copy](bugs/ingest/bug-the-records-write-queued-behind-a-copy.md) | Fixed | 0.4.1 |
| [Wide joins stalled a cold start, misled `verify` and swelled `explain`](bugs/ingest/bug-three-more-limits-of-joins.md) | Fixed | 0.4.1 |
| [Work that grew with a square, or never ended](bugs/ingest/bug-work-that-grew-with-a-square.md) | Fixed | 0.4.1 |
| [A first copy outgrew a small budget](bugs/ingest/bug-a-first-copy-outgrew-a-small-budget.md) | Fixed | 0.5.0 |
| [A job that went from partition to partition starved the table's readers](bugs/ingest/bug-a-job-over-partitions-starved-their-readers.md) | Fixed | 0.5.1 |
| [A replaced config used up a row's 1,000 groups](bugs/ingest/bug-a-replaced-config-used-up-a-rows-groups.md) | Fixed | 0.5.1 |
| [A row that was left out made totals and first rows wrong](bugs/ingest/bug-a-row-that-was-left-out-falsified-its-group.md) | Fixed | 0.5.1 |
| [A subkey spelt a key that the query hid](bugs/ingest/bug-a-subkey-spelt-a-hidden-key.md) | Fixed | 0.5.1 |
| [Groups whose id was NULL became one row](bugs/ingest/bug-groups-with-a-null-id-collapsed.md) | Fixed | 0.5.1 |
| [Of two queries' totals with one id, the app showed either](bugs/ingest/bug-totals-ignored-the-order-of-queries.md) | Fixed | 0.5.1 |
| [One DELETE of rows with many readers took each leader past twice its budget](bugs/ingest/bug-a-delete-of-widely-read-rows-outgrew-the-leader.md) | Fixed | 0.5.1 |
| [A huge commit that also touched a few wide rows stopped all sync](bugs/ingest/bug-a-few-wide-rows-beside-a-huge-commit-stopped-all-sync.md) | Fixed | 0.5.1 |
| [A leader that was short of disk kept the lead](bugs/ingest/bug-a-leader-short-of-disk-kept-the-lead.md) | Fixed | 0.5.1 |
| [After a new enum label, a backfill delayed every tablet](bugs/ingest/bug-a-new-enum-label-kept-a-backfill-in-order.md) | Fixed | 0.5.1 |
| [Batches that a cold start replayed turned deferring off](bugs/ingest/bug-batches-at-a-restart-turned-deferring-off.md) | Fixed | 0.5.1 |
| [Rows in many ranked groups stalled every tablet](bugs/ingest/bug-rows-in-many-groups-stalled-everyone.md) | Fixed | 0.5.1 |
| [Updates of a row that is too large to keep starved its readers](bugs/ingest/bug-updates-of-a-row-too-large-to-keep-starved-its-readers.md) | Fixed | 0.5.1 |
| [A reload sent all of a table's timed or ranked rows again](bugs/ingest/bug-reload-sent-timed-and-ranked-rows-again.md) | Fixed | 0.5.1 |
| [A copy's keys were written in bursts](bugs/ingest/bug-a-copys-keys-were-written-in-bursts.md) | Fixed | 0.5.1 |
| [A deploy read its records twice, on the stream's thread](bugs/ingest/bug-a-deploy-read-its-records-twice.md) | Fixed | 0.5.1 |
| [A sample let cold batches stall everyone](bugs/ingest/bug-a-sample-let-cold-batches-stall-everyone.md) | Fixed | 0.5.1 |
| [A copy that was under way ended the repair for clocks that had gone back](bugs/ingest/bug-a-copy-ended-the-repair-for-clocks-that-went-back.md) | Fixed | 0.5.1 |
| [On Postgres, steady truncations behind a late stream starve a table's readers](bugs/ingest/bug-truncates-starve-a-tables-readers.md) | Open | |
| [Steady truncations of a small table kept a move and `verify` from ending](bugs/ingest/bug-truncates-starved-a-move-and-verify.md) | Fixed | |

### Postgres: bugs

| Entry | State | Release |
| --- | --- | --- |
| [Updates that name no row starved a table's copy](bugs/postgres/bug-updates-that-name-no-row.md) | Fixed in part | 0.3.0, 0.4.0 |
| [An open connection passed for the primary](bugs/postgres/bug-an-open-connection-passed-for-the-primary.md) | Fixed in part | 0.5.0 |
| [A cut download lacked a row for good, when DDL turned a replay into a copy](bugs/postgres/bug-a-replay-that-became-a-copy.md) | Fixed | 0.3.0 |
| [An event trigger kept a cluster from starting](bugs/postgres/bug-an-event-trigger-stops-the-first-start.md) | Fixed | 0.3.0 |
| [Half of a transaction, while DDL waited for a standby](bugs/postgres/bug-ddl-awaiting-a-standby.md) | Fixed | 0.3.0 |
| [A write during a concurrent detach kept Postgres crashing](bugs/postgres/bug-detach-crash-loop.md) | Fixed | 0.3.0 |
| [A deploy lost count of identical rows, and a later delete removed a row that was still there](bugs/postgres/bug-identical-rows-miscounted-after-tidying.md) | Fixed | 0.3.0 |
| [A lost leader's sessions froze the application, and could keep its successor out](bugs/postgres/bug-lost-nodes-sessions.md) | Fixed | 0.3.0 |
| [A lost slot took the trace of a passing filter with it](bugs/postgres/bug-lost-slot-loses-dead-entries.md) | Fixed | 0.3.0 |
| [Old minor releases of Postgres passed `validate`, and then lost deletes or never started](bugs/postgres/bug-old-minor-releases.md) | Fixed | 0.3.0 |
| [A row could never be fetched by a key whose type was in a closed schema](bugs/postgres/bug-refetch-by-key.md) | Fixed | 0.3.0 |
| [A copy that read what it had not described](bugs/postgres/bug-rows-copied-twice.md) | Fixed | 0.3.0 |
| [No slot could be made beside jobs with many savepoints](bugs/postgres/bug-slot-snapshot-too-large.md) | Fixed | 0.3.0 |
| [A leader that took over 25 s to resume its stream lost its claim, again and again](bugs/postgres/bug-slow-resume-loses-claim.md) | Fixed | 0.3.0 |
| [Restarting a standby made the leader drop its slot](bugs/postgres/bug-standby-restart-drops-slot.md) | Fixed | 0.3.0 |
| [One table's name stopped every checkpoint](bugs/postgres/bug-unconvertible-name.md) | Fixed | 0.3.0 |
| [Rows that were streamed otherwise than they were copied](bugs/postgres/bug-streamed-otherwise-than-copied.md) | Fixed | 0.3.0, 0.4.1 |
| [A failover took back published commits](bugs/postgres/bug-failover-takes-commits-back.md) | Fixed | 0.3.0, 0.4.1, 0.5.0 |
| [A frozen candidate kept the last WAL sender](bugs/postgres/bug-a-frozen-candidate-kept-the-wal-sender.md) | Fixed | 0.4.0 |
| [Rows that a savepoint took back were published](bugs/postgres/bug-a-rolled-back-savepoint-is-published.md) | Fixed | 0.4.0 |
| [The barrier for synchronous standbys, and standing in for one](bugs/postgres/bug-the-standby-barrier.md) | Fixed | 0.4.0 |
| [A write during a detach crashed Postgres four times](bugs/postgres/bug-a-detach-crashed-postgres-four-times.md) | Fixed | 0.4.1 |
| [A skipped hint hid a passing table](bugs/postgres/bug-a-skipped-hint-hid-a-passing-table.md) | Fixed | 0.4.1 |
| [A partitioned table with no partition was not followed](bugs/postgres/bug-an-empty-root-is-not-followed.md) | Fixed | 0.4.1 |
| [A node that froze just after its login kept a WAL sender for good](bugs/postgres/bug-frozen-before-the-first-query.md) | Fixed | 0.4.1 |
| [Savepoints stopped all sync, in two ways](bugs/postgres/bug-savepoints-stopped-sync.md) | Fixed | 0.4.1 |
| [One name stopped every checkpoint in `EUC_JP`](bugs/postgres/bug-unconvertible-name-in-euc-jp.md) | Fixed | 0.4.1 |
| [A crash beside a healthy standby took commits back](bugs/postgres/bug-a-crash-beside-a-healthy-standby.md) | Fixed | 0.4.1, 0.5.0 |
| [A promoted host that refused the login passed for one that is down](bugs/postgres/bug-a-host-that-refused-the-login-passed-for-down.md) | Fixed | 0.5.0 |
| [A standby was offered for adoption before its promotion](bugs/postgres/bug-a-standby-was-offered-for-adoption.md) | Fixed | 0.5.0 |
| [On Postgres 18, a failed import stopped a stream that had no spool](bugs/postgres/bug-a-failed-import-on-postgres-18-stopped-all-sync.md) | Fixed | 0.5.1 |
| [One rollback to a savepoint turned the spool off until the next reconnect](bugs/postgres/bug-one-savepoint-turned-the-spool-off-for-good.md) | Fixed | 0.5.1 |

### MySQL: bugs

| Entry | State | Release |
| --- | --- | --- |
| [MySQL and MongoDB: what stays open](bugs/mysql/mysql-and-mongodb-what-stays-open.md) | No fix | |
| [A deleted row stayed on a tablet, once](bugs/mysql/bug-a-deleted-row-stayed-once.md) | Seen once | |
| [Masks on MySQL: a place is not a number](bugs/mysql/mysql-masks-and-places.md) | Fixed in part | 0.4.0 |
| [A copy of MySQL took published commits back](bugs/mysql/bug-a-copy-of-mysql-took-commits-back.md) | Fixed in part | 0.4.1 |
| [Steady writes outran MySQL's fetches](bugs/mysql/bug-steady-writes-outran-mysqls-fetches.md) | Fixed in part | 0.4.1 |
| [An outage just after a cascade left readers with no checkpoint](bugs/mysql/bug-an-outage-after-a-cascade-served-nobody.md) | Fixed in part | 0.5.0 |
| [A semisynchronous plugin that was installed later went unnoticed](bugs/mysql/bug-semisynchronous-plugin-installed-later.md) | Fixed | 0.4.0 |
| [Virtual columns were fetched where nobody read them, and missed where somebody did](bugs/mysql/bug-virtual-columns-fetched-too-much-and-too-little.md) | Fixed | 0.4.0 |
| [MySQL: three caveats that could be closed](bugs/mysql/mysql-three-caveats-closed.md) | Fixed | 0.4.0 |
| [MySQL: what operators do to a server that is followed](bugs/mysql/mysql-under-operators.md) | Fixed | 0.4.0 |
| [A deploy never ended under minimal rows](bugs/mysql/bug-a-deploy-never-ended-under-minimal-rows.md) | Fixed | 0.4.1 |
| [A former MySQL primary published a commit that its successor lacked](bugs/mysql/bug-a-former-primary-published-its-own-commit.md) | Fixed | 0.4.1 |
| [A frozen leader kept a MySQL table locked](bugs/mysql/bug-a-frozen-leader-kept-a-mysql-table-locked.md) | Fixed | 0.4.1 |
| [A frozen read with no pages kept its lock](bugs/mysql/bug-a-frozen-read-with-no-pages-kept-its-lock.md) | Fixed | 0.4.1 |
| [A copy of a MySQL table blocked the app](bugs/mysql/bug-a-mysql-copy-blocked-the-app.md) | Fixed | 0.4.1 |
| [A renamed MySQL table emptied tablets](bugs/mysql/bug-a-renamed-mysql-table-emptied-tablets.md) | Fixed | 0.4.1 |
| [A MySQL replica with another past left wrong rows](bugs/mysql/bug-a-replica-with-another-past.md) | Fixed | 0.4.1 |
| [A row of another MySQL database filled the leader's memory](bugs/mysql/bug-a-row-of-another-database-filled-memory.md) | Fixed | 0.4.1 |
| [A wildcard matched the default database](bugs/mysql/bug-a-wildcard-matched-the-default-database.md) | Fixed | 0.4.1 |
| [A table that could not be read was served as empty](bugs/mysql/bug-an-unreadable-table-was-served-as-empty.md) | Fixed | 0.4.1 |
| [Distinct `cp932` keys became one](bugs/mysql/bug-cp932-keys-became-one.md) | Fixed | 0.4.1 |
| [Each check listed a whole binlog](bugs/mysql/bug-each-check-listed-a-whole-binlog.md) | Fixed | 0.4.1 |
| [MySQL and MongoDB were reached without verified TLS](bugs/mysql/bug-mysql-and-mongodb-trusted-any-server.md) | Fixed | 0.4.1 |
| [Changes to MySQL's rows were missed for good](bugs/mysql/bug-mysql-changes-were-missed.md) | Fixed | 0.4.1 |
| [DDL on one MySQL table stalled tablets](bugs/mysql/bug-mysql-ddl-stalled-every-tablet.md) | Fixed | 0.4.1 |
| [MySQL's failovers took published commits back](bugs/mysql/bug-mysql-failovers-took-commits-back.md) | Fixed | 0.4.1 |
| [MySQL's bits, wide numbers, zero dates and empty sets were misread](bugs/mysql/bug-mysql-values-were-misread.md) | Fixed | 0.4.1 |
| [Open connections outlived their source](bugs/mysql/bug-open-connections-outlived-their-source.md) | Fixed | 0.4.1 |
| [Returning tablets waited for a read-only MySQL](bugs/mysql/bug-returning-tablets-waited-for-a-read-only-mysql.md) | Fixed | 0.4.1 |
| [Rows that followed unlogged DDL were misread](bugs/mysql/bug-rows-after-unlogged-ddl-were-misread.md) | Fixed | 0.4.1 |
| [Sources that show a commit which they may yet lose](bugs/mysql/bug-sources-that-show-what-they-may-lose.md) | Fixed | 0.4.1 |
| [Three fixes failed when the full suite first ran on them](bugs/mysql/bug-three-fixes-met-the-full-suite.md) | Fixed | 0.4.1 |
| [Two fixes for MySQL stalled everyone](bugs/mysql/bug-two-mysql-fixes-stalled-everyone.md) | Fixed | 0.4.1 |
| [A writable old MySQL primary confirmed writes that it lacked](bugs/mysql/bug-an-old-mysql-primary-confirmed-writes.md) | Fixed | 0.4.1, 0.5.0 |
| [A crash of MySQL left rows on tablets that it had lost](bugs/mysql/bug-a-mysql-crash-left-rows-that-it-had-lost.md) | Fixed | 0.5.0 |
| [A MySQL replica confirmed writes that it lacked](bugs/mysql/bug-a-mysql-replica-confirmed-writes.md) | Fixed | 0.5.0 |
| [A MySQL table that was dropped after a rename needed an operator](bugs/mysql/bug-a-mysql-table-dropped-after-a-rename-needed-an-operator.md) | Fixed | 0.5.0 |
| [A MySQL rename that no node saw emptied tablets](bugs/mysql/bug-an-unseen-mysql-rename-emptied-tablets.md) | Fixed | 0.5.0 |
| [Long MySQL decimals were rounded](bugs/mysql/bug-long-mysql-decimals-were-rounded.md) | Fixed | 0.5.0 |
| [MySQL was read under settings that could leave wrong rows](bugs/mysql/bug-mysql-was-read-under-unsafe-settings.md) | Fixed | 0.5.0 |
| [A cascade from a `CHAR` key to a `VARCHAR` column left deleted rows on tablets](bugs/mysql/bug-a-cascade-from-a-char-key-was-missed.md) | Fixed | 0.5.1 |
| [A MySQL failover that lost no row waited for `adopt`](bugs/mysql/bug-a-harmless-failover-waited-for-adopt.md) | Fixed | 0.5.1 |
| [A replicated transaction hid a restore of MySQL](bugs/mysql/bug-a-replicated-transaction-hid-a-restore.md) | Fixed | 0.5.1 |
| [A MySQL restore just after a gap needed no `adopt`](bugs/mysql/bug-a-restore-after-a-gap-needed-no-adopt.md) | Fixed | 0.5.1 |
| [With folded names, `TRUNCATE İşler` left the table's rows on tablets](bugs/mysql/bug-a-truncate-by-a-turkish-capital-was-missed.md) | Fixed | 0.5.1 |
| [A wildcard for the schema reached MySQL's own tables](bugs/mysql/bug-a-wildcard-reached-the-password-hashes.md) | Fixed | 0.5.1 |
| [Purged commits that had no GTID never arrived](bugs/mysql/bug-purged-commits-with-no-gtid-were-lost.md) | Fixed | 0.5.1 |
| [A swap of columns under another table name lifted a mask](bugs/mysql/swap-under-another-name-lifted-a-mask.md) | Fixed | 0.5.1 |
| [A MySQL shard's new table sent the values that another shard had renamed](bugs/mysql/bug-a-shards-new-table-lifted-a-mask.md) | Fixed | |

### MongoDB: bugs

| Entry | State | Release |
| --- | --- | --- |
| [Documents were compared as they are synced](bugs/mongodb/bug-documents-compared-as-they-are-synced.md) | Fixed in part | 0.5.0 |
| [A collection that was gone lifted its denial](bugs/mongodb/absent-collection-lifted-a-denial.md) | Fixed | 0.4.0 |
| [Absent fields inside other functions](bugs/mongodb/absent-fields-inside-other-functions.md) | Fixed | 0.4.0 |
| [Bug: a spool outlasted MongoDB's cursor](bugs/mongodb/bug-a-spool-outlasted-mongodbs-cursor.md) | Fixed | 0.4.0 |
| [`coalesce` with a default was no mask](bugs/mongodb/bug-coalesce-with-a-default-was-no-mask.md) | Fixed | 0.4.0 |
| [Documents: names that fold, and rows with no id](bugs/mongodb/documents-folded-names-and-missing-ids.md) | Fixed | 0.4.0 |
| [Turning on post-images aborted the app's transactions](bugs/mongodb/mongodb-collmod-aborted-transactions.md) | Fixed | 0.4.0 |
| [A resumed MongoDB transaction outran its id](bugs/mongodb/mongodb-resumed-transaction-outran-its-id.md) | Fixed | 0.4.0 |
| [A document that could not be read lifted its denial](bugs/mongodb/unreadable-document-lifted-a-denial.md) | Fixed | 0.4.0 |
| [An absent field failed a node's test unannounced](bugs/mongodb/bug-an-absent-field-failed-a-nodes-test-unannounced.md) | Fixed | 0.4.1 |
| [An absent field of a grant lifted a denial](bugs/mongodb/bug-an-absent-field-of-a-grant-lifted-a-denial.md) | Fixed | 0.4.1 |
| [Binaries of two subtypes were one key](bugs/mongodb/bug-binary-subtypes-were-one-key.md) | Fixed | 0.4.1 |
| [MongoDB's binary ids and references became one](bugs/mongodb/bug-mongodb-binaries-became-one.md) | Fixed | 0.4.1 |
| [One `uuid_blob` hid every binary's subtype](bugs/mongodb/bug-one-made-blob-hid-every-subtype.md) | Fixed | 0.4.1 |
| [One MongoDB collection or connection stopped everyone](bugs/mongodb/bug-one-mongodb-collection-stopped-everyone.md) | Fixed | 0.4.1 |
| [With post-images, an update by pipeline left a field's old value in force](bugs/mongodb/bug-a-pipeline-update-kept-the-old-value.md) | Fixed | 0.5.1 |
| [No change to a collection such as `jobs{2024}` arrived](bugs/mongodb/bug-braces-in-a-name-lost-every-change.md) | Fixed | 0.5.1 |
| [Half of a transaction that MongoDB had lost was published](bugs/mongodb/bug-half-a-lost-transaction-was-published.md) | Fixed | 0.5.1 |
| [On MongoDB, narrowing a join by a parameter made a string match an ObjectId again](bugs/mongodb/bug-mongodb-narrowed-join-matches-an-objectid-again.md) | Fixed | 0.5.1 |
| [On MongoDB, `nullif` of a claim matches nothing, so a denial by it withholds nothing](bugs/mongodb/bug-mongodb-nullif-of-a-claim-lifts-a-denial.md) | Fixed | 0.5.1 |
| [On MongoDB, a reference that is stored in two types split its group](bugs/mongodb/bug-a-group-was-split-by-its-keys-spelling.md) | Fixed | 0.5.1 |
| [On MongoDB, a `sub` that is a number had no order beside a field](bugs/mongodb/bug-a-numeric-user-id-had-no-order.md) | Fixed | 0.5.1 |
| [A restart forgets a new field's name, and a pending deploy then takes the field away](bugs/mongodb/bug-a-restart-forgets-a-new-field.md) | Open | |
| [`mongorestore --drop` beside running nodes leaves tablets with a part of a collection](bugs/mongodb/bug-mongorestore-leaves-a-part-of-a-collection.md) | Open | |

### Several sources: bugs

| Entry | State | Release |
| --- | --- | --- |
| [New tenants starved `verify` and a restore](bugs/several-sources/bug-new-tenants-starved-verify-and-a-restore.md) | Fixed in part | 0.5.0 |
| [A denial missed across shards of two types](bugs/several-sources/bug-a-denial-missed-across-shards-of-two-types.md) | Fixed | 0.5.0 |
| [A held shard forgot a commit whose buckets were not known](bugs/several-sources/bug-a-held-shard-forgot-an-unknown-commit.md) | Fixed | 0.5.0 |
| [A shard that was being copied counted as caught up with `homes`](bugs/several-sources/bug-a-shard-in-repair-counted-as-caught-up-with-homes.md) | Fixed | 0.5.0 |
| [An adopted database still counted as refused](bugs/several-sources/bug-an-adopted-database-still-counted-as-refused.md) | Fixed | 0.5.0 |
| [Tenants were served by homes that were in doubt](bugs/several-sources/bug-tenants-were-served-by-homes-that-were-in-doubt.md) | Fixed | 0.5.0 |
| [With several sources, totals stayed with a parent's former readers](bugs/several-sources/bug-totals-stayed-with-a-parents-former-readers.md) | Fixed | 0.5.0 |
| [Two shortcuts for shards went too far](bugs/several-sources/bug-two-shortcuts-for-shards-went-too-far.md) | Fixed | 0.5.0 |
| [A source that crashed just after DDL stopped the other sources' tablets](bugs/several-sources/bug-a-crash-after-ddl-stopped-the-other-sources.md) | Fixed | 0.5.1 |
| [A deploy during a directory's outage stopped all sync for good](bugs/several-sources/bug-a-deploy-during-an-absence-deadlocked.md) | Fixed | 0.5.1 |
| [A new member got rows that a shard had made private before she joined](bugs/several-sources/bug-a-grant-overtook-a-shards-revocation.md) | Fixed | 0.5.1 |
| [A move never ended while its new home kept fetching rows](bugs/several-sources/bug-a-move-never-ended-beside-fetches.md) | Fixed | 0.5.1 |
| [After a rollback and a quick deploy, the next move took a tenant's rows off its tablets](bugs/several-sources/bug-a-quick-redeploy-broke-the-next-move.md) | Fixed | 0.5.1 |
| [The removal of a shard overtook the moves that had drained it](bugs/several-sources/bug-a-removal-overtook-the-moves-that-drained-its-shard.md) | Fixed | 0.5.1 |
| [With `tenants`, a partition that took a renamed one's name took rows off tablets](bugs/several-sources/bug-a-reused-partition-name-took-a-row-away.md) | Fixed | 0.5.1 |
| [A second cold start forgot that the disks had lost commits](bugs/several-sources/bug-a-second-restart-forgot-a-loss.md) | Fixed | 0.5.1 |
| [A tenant on a shard that awaited a deploy was served with no rows](bugs/several-sources/bug-a-shard-that-awaited-a-deploy-showed-its-tenant-empty.md) | Fixed | 0.5.1 |
| [A start waits for a lost shard if the directory has restarted too](bugs/several-sources/bug-a-start-waits-if-the-directory-restarted-too.md) | Open | |
| [A write checkpoint passed a guest's write](bugs/several-sources/bug-a-write-checkpoint-passed-a-guests-write.md) | Fixed | 0.5.1 |
| [Dropping a moved tenant's old partition made tablets download the tenant again](bugs/several-sources/bug-dropping-a-moved-partition-resent-the-tenant.md) | Fixed | 0.5.1 |
| [Tens of thousands of new tenants stopped every tablet](bugs/several-sources/bug-many-new-tenants-stopped-every-tablet.md) | Fixed | 0.5.1 |
| [One misspelt home stopped every upload](bugs/several-sources/bug-one-misspelt-home-stopped-every-upload.md) | Fixed | 0.5.1 |
| [Two clusters dropped each other's slot on a shared source](bugs/several-sources/bug-two-clusters-dropped-each-others-slot.md) | Fixed | 0.5.1 |
| [A new directory that was listed first was taken for the old database](bugs/several-sources/directory-listed-first-took-the-old-place.md) | Fixed | 0.5.1 |
| [A deploy kept the rows of a database that it no longer read](bugs/several-sources/kept-buckets-ignored-a-change-of-source.md) | Fixed | 0.5.1 |
| [The last shard filed its rows under no id](bugs/several-sources/last-shard-forgot-its-id.md) | Fixed | 0.5.1 |
| [A shard that had waited for a deploy was left out of the unedited queries](bugs/several-sources/new-shard-missed-unedited-queries.md) | Fixed | 0.5.1 |
| [A new shard sent a column that `*` left out on the others](bugs/several-sources/new-shard-sent-a-masked-value.md) | Fixed | 0.5.1 |
| [One database could not become a directory with shards](bugs/several-sources/one-database-could-not-be-split.md) | Fixed | 0.5.1 |
| [Restored disks undid the deploy that gave tags their meaning](bugs/several-sources/restore-read-grants-from-the-old-database.md) | Fixed | 0.5.1 |
| [Undoing a refused deploy made the old config read a new directory](bugs/several-sources/undo-switched-to-the-new-directory.md) | Fixed | 0.5.1 |
| [A row that the shards granted overtook the deletion of a tenant's home](bugs/several-sources/bug-a-row-overtook-the-deletion-of-a-home.md) | Fixed | 0.5.1 |
| [A cold start followed a shard's old primary, and took published commits off tablets](bugs/several-sources/bug-cold-start-follows-a-shards-old-primary.md) | Fixed | 0.5.1 |
| [A leader that alone could not reach one of several sources kept the lead for good](bugs/several-sources/bug-leader-cut-off-from-a-source-keeps-the-lead.md) | Fixed | 0.5.1 |
| [Moves that overlapped starved a deploy](bugs/several-sources/bug-moves-that-overlapped-starved-a-deploy.md) | Fixed | 0.5.1 |
| [Restored or empty disks forgot that a shard had been added](bugs/several-sources/bug-restore-forgets-an-added-shard.md) | Fixed | 0.5.1 |
| [A restore of the disks undid `sources remove`](bugs/several-sources/bug-restore-undoes-sources-remove.md) | Fixed | 0.5.1 |
| [A new `publication` or `slot_name_prefix` for any source but the first was never taken up](bugs/several-sources/bug-shards-new-publication-is-never-taken-up.md) | Fixed | 0.5.1 |
| [A directory that might have a successor stopped the rows of every shard, and nothing said why](bugs/several-sources/bug-unconfirmed-directory-stops-every-shard.md) | Open | |
| [Changes that gave nobody access waited as new grants do](bugs/several-sources/bug-changes-that-grant-nothing-wait-for-a-source.md) | Fixed | 0.5.1 |
| [A new member gets a row that was never hers, if her tenant's home has just been misspelt or deleted](bugs/several-sources/bug-grant-beside-a-misspelt-home-leaks.md) | Fixed | 0.5.1 |
| [With `tenants`, a new grant overtakes a ban in a shard that has a second tag](bugs/several-sources/bug-grant-skips-a-shard-that-has-a-second-tag.md) | Fixed | 0.5.1 |
| [After a dead shard's tenant had moved, its new member still waited for the dead shard](bugs/several-sources/bug-grant-waits-for-a-shard-that-its-tenant-left.md) | Fixed | 0.5.1 |
| [Six new projects a second and a shard that is 0.5 s late starved a tablet, and `status` said Healthy](bugs/several-sources/bug-steady-grants-starve-a-reader-in-silence.md) | Open | |
| [A lifted ban overtook another shard's earlier ban](bugs/several-sources/bug-a-lifted-ban-overtook-another-shards-ban.md) | Fixed | 0.5.1 |
| [Without `tenants`, a row that moves between shards can be missing or stale for a moment](bugs/several-sources/bug-a-row-that-moves-without-tenants-goes-missing.md) | Open | |
| [A write checkpoint came before the rows of a tenant that had just got its home](bugs/several-sources/bug-a-write-checkpoint-passed-a-new-tenants-rows.md) | Fixed | 0.5.1 |
| [One tenant's copy held every other tenant that was on its way to that shard](bugs/several-sources/bug-one-tenants-copy-held-a-shards-new-tenants.md) | Fixed | 0.5.1 |
| [`verify` and `erase` never began while moves overlapped](bugs/several-sources/bug-verify-and-erase-waited-while-moves-overlapped.md) | Open | |
| [A shard that once awaited a deploy was dropped by a rollback, and kept empty disks from starting](bugs/several-sources/bug-shard-awaited-a-deploy-for-ever.md) | Fixed | 0.5.1 |
| [A shard's table got other ids, or more columns beside a mask, than the query had elsewhere](bugs/several-sources/bug-shards-shared-neither-ids-nor-lost-names.md) | Fixed | 0.5.1 |
| [After a restore to before a shard's removal and a deploy, `deploy` and `sources remove` each waited for the other](bugs/several-sources/bug-deploy-and-removal-waited-for-each-other.md) | Fixed | 0.5.1 |
| [A grant whose times had changed still waited for a dead shard after it was revoked](bugs/several-sources/bug-a-retimed-grant-waited-after-its-revocation.md) | Open | |
| [`teardown --config` could drop the slots of shards that were still in use](bugs/several-sources/bug-teardown-by-file-dropped-live-shards-slots.md) | Fixed | 0.5.1 |
| [Every MySQL shard was matched by the first shard's collation](bugs/several-sources/bug-shards-took-the-first-shards-collation.md) | Fixed | 0.5.1 |
| [A misspelt home holds the other tenants that its commit has moved](bugs/several-sources/bug-a-misspelt-home-holds-its-commits-other-tenants.md) | Open | |
| [A tenant's move writes old rows over a repair](bugs/several-sources/bug-a-repair-beside-moves-fails-one-seed.md) | Fixed | |

### Schema changes: bugs

| Entry | State | Release |
| --- | --- | --- |
| [`REINDEX CONCURRENTLY` starved a `regclass` column's table, and temporary names stayed](bugs/schema-changes/bug-transient-objects.md) | Fixed in part | 0.3.0 |
| [What masks, roles and clocks cannot do](bugs/schema-changes/what-masks-and-roles-cannot-do.md) | Fixed in part | 0.4.1 |
| [A checkpoint shows a later commit without an earlier migration](bugs/schema-changes/bug-checkpoint-without-a-migration.md) | Fixed | 0.3.0 |
| [A concurrent detach brought its rows back](bugs/schema-changes/bug-concurrent-detach.md) | Fixed | 0.3.0 |
| [A mask comes off when its column's table moves](bugs/schema-changes/bug-mask-comes-off.md) | Fixed | 0.3.0 |
| [A mask is followed in only one partition of a table](bugs/schema-changes/bug-mask-follows-one-partition.md) | Fixed | 0.3.0 |
| [A migration brings about what a deploy would refuse](bugs/schema-changes/bug-migration-opens-filter.md) | Fixed | 0.3.0 |
| [A partition's query took its rows from the parent's](bugs/schema-changes/bug-parent-query-loses-partition.md) | Fixed | 0.3.0 |
| [A truncated partition passed for one that had been empty](bugs/schema-changes/bug-truncate-taken-for-empty.md) | Fixed | 0.3.0 |
| [A vacuum hid a short-lived table](bugs/schema-changes/bug-table-passes-during-vacuum.md) | Fixed | 0.3.0, 0.4.0 |
| [Roles that swapped names and swapped back left a wrong name for good](bugs/schema-changes/bug-roles-swap-names.md) | Fixed | 0.3.0, 0.4.1 |
| [A row filter on a denial's table lifted the denial](bugs/schema-changes/bug-row-filter-lifts-a-denial.md) | Fixed | 0.4.0 |
| [A former name went on standing for a table that had given it up](bugs/schema-changes/bug-a-former-name-outlived-its-table.md) | Fixed | 0.4.1 |
| [A new collation left stored rows with the old meaning](bugs/schema-changes/bug-a-new-collation-left-rows-stale.md) | Fixed | 0.4.1 |
| [Renames followed the wrong thing, or were forgotten](bugs/schema-changes/bug-renames-followed-the-wrong-thing.md) | Fixed | 0.4.1 |
| [A followed column was replaced under its new name](bugs/schema-changes/bug-a-followed-column-was-replaced.md) | Fixed | 0.4.1, 0.5.0 |
| [A mask forgot a copy of its table](bugs/schema-changes/bug-a-mask-forgot-a-copy-of-its-table.md) | Fixed | 0.4.1, 0.5.0 |
| [A successor left no sign but dead rows](bugs/schema-changes/bug-a-successor-left-only-dead-rows.md) | Fixed | 0.4.1, 0.5.0 |
| [A successor that left no sign](bugs/schema-changes/bug-a-successor-that-left-no-sign.md) | Fixed | 0.5.0 |
| [When `id` was dropped, `*` gave every row another id](bugs/schema-changes/bug-a-lost-column-id-renamed-every-row.md) | Fixed | 0.5.1 |
| [Adding a nullable column `id` took all rows but one off every tablet](bugs/schema-changes/bug-a-new-column-id-emptied-tablets.md) | Fixed | 0.5.1 |
| [An id that was made of the key sent a masked value](bugs/schema-changes/bug-an-id-of-a-key-sent-a-masked-value.md) | Fixed | 0.5.1 |
| [Ids that `*` made of keys collided between partitions](bugs/schema-changes/bug-ids-of-keys-collided-between-partitions.md) | Fixed | 0.5.1 |
| [On MySQL, one ALTER that renames a key's column and shifts it holds tablets, and the advised deploy renames every row](bugs/schema-changes/bug-mysql-rename-of-a-shifted-key-holds.md) | Fixed | 0.5.1 |
| [On MySQL, a swap of two key columns' names gave rows each other's ids](bugs/schema-changes/bug-mysql-key-swap-changed-the-ids.md) | Fixed | |
| [A shard's new table sent masked values if it was read before another shard's migration](bugs/schema-changes/bug-a-shards-new-table-outran-a-lost-name.md) | Fixed | |
| [On MySQL, a swap of key columns was missed while the table had another name](bugs/schema-changes/bug-mysql-key-trace-missed-a-renamed-table.md) | Fixed | |
| [On MySQL, an online rename of a key column after a logged one held its readers](bugs/schema-changes/bug-mysql-stale-key-trace-held-readers.md) | Fixed | |
| [A MySQL shard on a replica held another shard's new table for ever](bugs/schema-changes/bug-a-replica-shard-held-a-new-table-for-ever.md) | Fixed | |
| [After a loss of the disks, a shard's new table sent masked values](bugs/schema-changes/bug-lost-disks-confirmed-a-new-table.md) | Fixed | |
| [The hold beside a mask costs a download, and holds some partitions](bugs/schema-changes/bug-the-hold-beside-a-mask-costs-downloads-and-waits.md) | Open | |

### Queries: bugs

| Entry | State | Release |
| --- | --- | --- |
| [New seeds found more mixes of types](bugs/queries/bug-more-mixes-of-types.md) | Fixed in part | 0.4.1 |
| [Grants missed rows that are spelt otherwise](bugs/queries/bug-grants-missed-other-spellings.md) | Fixed in part | 0.5.0 |
| [Conditions passed rows that Postgres would not](bugs/queries/bug-comparisons-unlike-postgres.md) | Fixed | 0.3.0 |
| [A double in a request was read one unit off](bugs/queries/bug-float-parameter.md) | Fixed | 0.3.0 |
| [The upgrade held streams whose queries were exact](bugs/queries/bug-harmless-configs-held.md) | Fixed | 0.3.0 |
| [A row that two streams give flipped between their columns](bugs/queries/bug-overlapping-streams.md) | Fixed | 0.3.0 |
| [Queries that gave out more than they say](bugs/queries/bug-queries-that-give-out-more.md) | Fixed | 0.3.0 |
| [Comparisons still differed from Postgres's just after midnight, or inside `coalesce`](bugs/queries/bug-wrapped-comparisons.md) | Fixed | 0.3.0 |
| [A stream that a user did not have decided which copy of a row she saw](bugs/queries/bug-repeated-query-takes-last-place.md) | Fixed | 0.3.0, 0.4.0 |
| [A claim that was no number hid other grants](bugs/queries/bug-a-claims-word-hid-other-grants.md) | Fixed | 0.4.0 |
| [A denial beside a joined array crashed the compiler](bugs/queries/bug-a-denial-beside-a-joined-array.md) | Fixed | 0.4.0 |
| [A constant in the year 9999 changed what its neighbours matched](bugs/queries/bug-a-neighbouring-constant-hid-infinity.md) | Fixed | 0.4.0 |
| [A wildcard's dropped match lifted its denials](bugs/queries/bug-a-wildcards-match-lifted-a-denial.md) | Fixed | 0.4.0 |
| [Infinity was the end of 9999, and no claim could name a far date](bugs/queries/bug-infinity-was-the-end-of-9999.md) | Fixed | 0.4.0 |
| [NaN and far times matched the wrong key](bugs/queries/bug-stand-ins-as-keys.md) | Fixed | 0.4.0 |
| [A claim of `"1"` passed `auth.parameter('level') >= 3`](bugs/queries/bug-text-claim-passes-threshold.md) | Fixed | 0.4.0 |
| [Times were read otherwise than in Postgres](bugs/queries/bug-times-read-otherwise-than-in-postgres.md) | Fixed | 0.4.0 |
| [A denial missed a claim of another type](bugs/queries/bug-a-denial-missed-a-claim-of-another-type.md) | Fixed | 0.4.1 |
| [A column that was left out named another table's bucket](bugs/queries/bug-a-left-out-column-named-another-bucket.md) | Fixed | 0.4.1 |
| [A plain bucket named what its sealed twin hid](bugs/queries/bug-a-plain-twin-named-a-masked-value.md) | Fixed | 0.4.1 |
| [`->` against plain text opened a filter](bugs/queries/bug-an-arrow-in-json-opened-a-filter.md) | Fixed | 0.4.1 |
| [A claim's letters changed case under the collation C](bugs/queries/bug-claims-changed-case-under-collation-c.md) | Fixed | 0.4.1 |
| [Collations still lifted denials](bugs/queries/bug-collations-still-lifted-denials.md) | Fixed | 0.4.1 |
| [Collations were all read as one, and denials followed none](bugs/queries/bug-collations-were-all-read-as-one.md) | Fixed | 0.4.1 |
| [Dates subtracted as years](bugs/queries/bug-dates-subtracted-as-years.md) | Fixed | 0.4.1 |
| [Denials missed values that the source calls equal](bugs/queries/bug-denials-missed-equal-values.md) | Fixed | 0.4.1 |
| [Keys and denials still changed those letters](bugs/queries/bug-keys-under-collation-c.md) | Fixed | 0.4.1 |
| [`lower` changed letters that the collation C leaves alone](bugs/queries/bug-lower-under-collation-c.md) | Fixed | 0.4.1 |
| [Buckets' names showed hidden values](bugs/queries/bug-names-showed-hidden-values.md) | Fixed | 0.4.1 |
| [Limits on `numeric` and `money` passed rows](bugs/queries/bug-numerics-passed-limits.md) | Fixed | 0.4.1 |
| [Ordinary forms were refused](bugs/queries/bug-ordinary-forms-were-refused.md) | Fixed | 0.4.1 |
| [Selected values misread MySQL's types](bugs/queries/bug-selected-values-misread-mysqls-types.md) | Fixed | 0.4.1 |
| [Two slips in following collations](bugs/queries/bug-two-slips-in-following-collations.md) | Fixed | 0.4.1 |
| [Wide integers stayed exact beside a float](bugs/queries/bug-wide-integers-were-exact-beside-a-float.md) | Fixed | 0.4.1 |
| [A join of wildcards crossed tenants](bugs/queries/bug-a-join-of-wildcards-crossed-tenants.md) | Fixed | 0.5.0 |
| [A query that was split for a denial was stored as unjoined](bugs/queries/bug-a-split-query-was-stored-as-unjoined.md) | Fixed | 0.5.0 |
| [A tenant's name changed its case beyond ASCII](bugs/queries/bug-a-tenants-name-changed-case-beyond-ascii.md) | Fixed | 0.5.0 |
| [One group's totals were written in two ways](bugs/queries/bug-one-group-was-written-in-two-ways.md) | Fixed | 0.5.0 |
| [An ACL in JSON was refused](bugs/queries/bug-an-acl-in-json-was-refused.md) | Fixed | 0.5.0 |
| [A cast of a JSON key opened a filter](bugs/queries/bug-a-cast-of-a-json-key-opened-a-filter.md) | Fixed | 0.5.1 |
| [A cast of a member read its JSON type, and not its text](bugs/queries/bug-a-cast-of-a-member-read-its-json-type.md) | Fixed | 0.5.1 |
| [`char(n)::text` kept its padding, so `NOT LIKE` gave the rows that it excludes](bugs/queries/bug-a-char-kept-its-padding-in-a-cast.md) | Fixed | 0.5.1 |
| [`IS NOT NULL` of a composite passed rows whose fields are NULL](bugs/queries/bug-a-composite-with-null-fields-passed-is-not-null.md) | Fixed | 0.5.1 |
| [A computed time was ranked by milliseconds](bugs/queries/bug-a-computed-time-was-ranked-by-milliseconds.md) | Fixed | 0.5.1 |
| [A constant that was cast to `numeric` divided as an integer](bugs/queries/bug-a-constant-cast-to-numeric-divided-as-an-integer.md) | Fixed | 0.5.1 |
| [A join in parentheses ended the node](bugs/queries/bug-a-join-in-parentheses-ended-the-node.md) | Fixed | 0.5.1 |
| [On MongoDB, a nested double lost its last digits](bugs/queries/bug-a-nested-double-lost-its-last-digits.md) | Fixed | 0.5.1 |
| [A sum of quotients had 101 digits](bugs/queries/bug-a-sum-of-quotients-had-101-digits.md) | Fixed | 0.5.1 |
| [On MySQL, a zero date plus an interval passed a filter](bugs/queries/bug-a-zero-date-plus-an-interval-passed-a-filter.md) | Fixed | 0.5.1 |
| [Advice dropped the quotes of a name](bugs/queries/bug-advice-dropped-the-quotes-of-a-name.md) | Fixed | 0.5.1 |
| [An ACL in JSON was advised in a circle](bugs/queries/bug-an-acl-in-json-was-advised-in-a-circle.md) | Fixed | 0.5.1 |
| [The id that `validate` advised dropped a time's digits](bugs/queries/bug-an-id-dropped-a-times-digits.md) | Fixed | 0.5.1 |
| [Backslashes and substrings had SQLite's meaning](bugs/queries/bug-backslashes-and-substrings-had-sqlites-meaning.md) | Fixed | 0.5.1 |
| [`homes` and `of_user` were not reviewed](bugs/queries/bug-homes-and-of-user-were-not-reviewed.md) | Fixed | 0.5.1 |
| [MySQL groups comparisons from the left](bugs/queries/bug-mysql-groups-comparisons-from-the-left.md) | Fixed | 0.5.1 |
| [On MySQL, `TRIM(LEADING 'word' FROM …)` stripped letters, and gave a user other users' rows](bugs/queries/bug-mysqls-trim-of-a-word-stripped-letters.md) | Fixed | 0.5.1 |
| [`done / nullif(total, 0.0)` was divided as integers](bugs/queries/bug-nullif-with-a-decimal-divided-as-integers.md) | Fixed | 0.5.1 |
| [Seven forms over rare types and values gave other rows than the source](bugs/queries/bug-seven-rare-forms-that-still-differ.md) | Open | |
| [The advised cast emptied the tablets of users whose id is a number](bugs/queries/bug-the-advised-cast-emptied-tablets.md) | Fixed | 0.5.1 |
| [The text of an `inet` lacked its mask](bugs/queries/bug-the-text-of-an-inet-lacked-its-mask.md) | Fixed | 0.5.1 |
| [On MongoDB, ties between compound ids went by their text](bugs/queries/bug-ties-between-compound-ids-went-by-their-text.md) | Fixed | 0.5.1 |
| [On MongoDB, a string joined the ObjectId that it spells](bugs/queries/bug-a-string-joined-the-objectid-that-it-spells.md) | Fixed | 0.5.1 |
| [Totals grouped by a boolean, in the form that the product advises, are refused, and do not start on an empty disk](bugs/queries/bug-totals-by-a-boolean-are-refused.md) | Fixed | 0.5.1 |
| [A user's id gained rows with no warning](bugs/queries/bug-a-user-id-gained-rows-with-no-warning.md) | Fixed | 0.5.1 |
| [On MySQL, a grant or a join left out the rows that the collation matches](bugs/queries/bug-mysql-grant-misses-another-case.md) | Fixed | 0.5.1 |
| [A second look at a lookup was counted although it was not made](bugs/queries/bug-second-looks-were-counted-twice.md) | Fixed | 0.5.1 |
| [A denial by a claim's text also took a member that has a fraction](bugs/queries/bug-a-denial-by-text-took-a-member-with-a-fraction.md) | Fixed | 0.5.1 |
| [A user's id that starts with `$` read another user's entry](bugs/queries/bug-a-user-id-was-read-as-a-path.md) | Fixed | 0.5.1 |
| [A constant number and constant text were compared as in SQLite](bugs/queries/bug-constants-of-two-types-were-compared-as-in-sqlite.md) | Fixed | 0.5.1 |
| [Ties at a limit went by the table's order of a key's columns](bugs/queries/bug-ties-went-by-the-tables-order-of-a-key.md) | Fixed | 0.5.1 |
| [Totals for either of two claims shared an id](bugs/queries/bug-totals-of-two-claims-shared-an-id.md) | Fixed | 0.5.1 |
| [Three gaps in the grants that follow MySQL's collation](bugs/queries/bug-gaps-in-grants-by-collation.md) | Open | |
| [A MongoDB boolean did not deny a MySQL `bool`](bugs/queries/bug-a-boolean-of-mongodb-did-not-deny-mysqls.md) | Fixed | 0.5.1 |
| [A computed key that starts with `$` was read as a path](bugs/queries/bug-a-computed-key-was-read-as-a-path.md) | Fixed | 0.5.1 |
| [A constant that was cast to a real was computed with exactly](bugs/queries/bug-a-constant-lost-its-type-of-real.md) | Fixed | 0.5.1 |
| [A number and its string split a group on MongoDB](bugs/queries/bug-a-number-and-its-string-split-a-group.md) | Open | |
| [A deploy followed a parent's collation without asking](bugs/queries/bug-a-parents-collation-changed-with-no-question.md) | Fixed | 0.5.1 |
| [Eight rare values differed from the source](bugs/queries/bug-rare-values-differed-from-the-source.md) | Fixed | 0.5.1 |
| [New seeds found ten more forms, most of them casts on MySQL](bugs/queries/bug-what-new-seeds-found-in-the-third-pass.md) | Fixed | |
| [On MySQL, a cast to text kept its column's collation](bugs/queries/bug-a-cast-kept-its-columns-collation.md) | Fixed | |
| [A computed text key indexed an array, and a folded constant lost its type](bugs/queries/bug-a-text-key-indexed-an-array.md) | Fixed | |
| [The upgrade holds the text of a choice with `NULL::numeric`](bugs/queries/bug-a-typed-null-holds-a-cast-to-text.md) | Open | |
| [The upgrade held queries that 0.5.0 had served rightly](bugs/queries/bug-the-upgrade-held-queries-that-were-right.md) | Fixed | |
| [The upgrade turned a sum with a real constant into text](bugs/queries/bug-the-upgrade-turned-a-sum-into-text.md) | Fixed | |
| [Two forms escaped the rules for casts and keys](bugs/queries/bug-two-forms-escaped-the-rules-for-casts-and-keys.md) | Fixed | |

### Deploys: bugs

| Entry | State | Release |
| --- | --- | --- |
| [A deploy that came while Postgres was away was never refused](bugs/deploys/bug-a-deploy-with-no-source-is-unchecked.md) | Fixed | 0.3.0 |
| [A reboot activated a deploy before its migration](bugs/deploys/bug-a-reboot-activates-a-waiting-deploy.md) | Fixed | 0.3.0 |
| [A restart deployed an old file](bugs/deploys/bug-a-restart-deploys-an-old-file.md) | Fixed | 0.3.0 |
| [A second rollback went two configs back](bugs/deploys/bug-a-second-rollback-goes-further-back.md) | Fixed | 0.3.0 |
| [A deploy that was undone still changed what came next](bugs/deploys/bug-an-undone-deploy-leaves-traces.md) | Fixed | 0.3.0 |
| [The dry run says that nobody gains anything, and someone does](bugs/deploys/bug-dry-run-misses-access.md) | Fixed | 0.3.0 |
| [A change of edition reaches tablets in two steps](bugs/deploys/bug-edition-switch-in-two-steps.md) | Fixed | 0.3.0 |
| [The deploy after the loss of every disk was not checked](bugs/deploys/bug-the-deploy-after-lost-disks-is-unchecked.md) | Fixed | 0.3.0 |
| [Checks of a config that could not fail](bugs/deploys/bug-config-checks-that-could-not-fail.md) | Fixed | 0.4.0 |
| [A deploy left the wrong query on top](bugs/deploys/bug-a-deploy-left-the-wrong-query-on-top.md) | Fixed | 0.4.1 |
| [A dry run missed the rows of a followed rename](bugs/deploys/bug-a-dry-run-missed-a-followed-rename.md) | Fixed | 0.4.1 |
| [A restored node's file undid a rollback](bugs/deploys/bug-a-restored-file-undid-a-rollback.md) | Fixed | 0.4.1 |
| [A rollback after an undone deploy went too far](bugs/deploys/bug-a-rollback-after-an-undone-deploy.md) | Fixed | 0.4.1 |
| [`--against-rls` passed leaks](bugs/deploys/bug-against-rls-passed-leaks.md) | Fixed | 0.4.1 |
| [A file with other line ends undid a rollback](bugs/deploys/bug-other-line-ends-undo-a-rollback.md) | Fixed | 0.4.1 |
| [`bucketsync test` read an absent field as NULL](bugs/deploys/bug-test-read-absent-fields-as-null.md) | Fixed | 0.4.1 |
| [The dry run ignored the order of queries](bugs/deploys/bug-the-dry-run-ignored-the-order-of-queries.md) | Fixed | 0.4.1 |
| [`bucketsync test` read `numeric` and `uuid` columns as text](bugs/deploys/bug-a-test-file-read-numeric-as-text.md) | Fixed | 0.5.0 |
| [`validate` passed what a deploy refused](bugs/deploys/bug-validate-passed-what-a-deploy-refused.md) | Fixed | 0.5.0 |
| [A mask that was deployed before its migration came too late](bugs/deploys/mask-came-too-late-for-its-migration.md) | Fixed | 0.5.1 |
| [A migration does not refit the active config, so a grant gives other rows and a denial misses, until the leader restarts](bugs/deploys/bug-config-is-not-refitted-after-a-migration.md) | Fixed | 0.5.1 |
| [A deploy that changes `= 1` to `= true` never reaches the rows if it also edits another query of the stream](bugs/deploys/bug-deploy-misses-true-for-1-beside-another-edit.md) | Fixed | 0.5.1 |
| [A valid config with a time window or an array of readers is refitted for ever: the deploy never ends, and a first start never gets ready](bugs/deploys/bug-deploy-never-ends-in-a-refit-loop.md) | Fixed | 0.5.1 |
| [The dry run said that nobody gains or loses a row when `= 1` became `= true`](bugs/deploys/bug-dry-run-misses-true-for-1.md) | Fixed | 0.5.1 |
| [A rollback, or the deploy of a table's new name, forgets how ids are made, and empties tablets](bugs/deploys/bug-rollback-and-rename-forget-how-ids-are-made.md) | Fixed | 0.5.1 |
| [A pending mask did not cover a table that the outgoing `*` met for the first time](bugs/deploys/bug-pending-mask-missed-a-new-table.md) | Fixed | 0.5.1 |
| [Two queries gave the rows of two tables one id](bugs/deploys/bug-two-queries-gave-two-rows-one-id.md) | Fixed | 0.5.1 |
| [The dry run counted no loss for a deploy that empties a renamed table](bugs/deploys/bug-the-dry-run-counted-a-renamed-table-as-empty.md) | Open | |
| [The dry run counted a new shard's copies of rows as gains](bugs/deploys/bug-the-dry-run-counted-a-shards-copies-as-gains.md) | Fixed | 0.5.1 |
| [The dry run missed new ids, and the release of a column that a pending mask kept back](bugs/deploys/bug-the-dry-run-gave-star-every-column.md) | Fixed | 0.5.1 |
| [On MongoDB, `*` sent a new field that a pending deploy omits](bugs/deploys/bug-a-pending-deploy-leaked-a-new-field.md) | Fixed | |
| [On MongoDB, an upgrade during a deploy took the fields from every row](bugs/deploys/bug-an-upgrade-during-a-deploy-stripped-fields.md) | Fixed | |

### Holds and timed grants: bugs

| Entry | State | Release |
| --- | --- | --- |
| [Compaction in a hold keeps an ended grant on a returning tablet](bugs/holds/bug-compaction-in-a-hold-keeps-an-ended-grant.md) | Open | |
| [One held definition blocked every revocation for its readers](bugs/holds/bug-hold-blocks-revocation.md) | Fixed in part | 0.3.0 |
| [Revocations waited for an operator](bugs/holds/bug-revocations-waited-for-an-operator.md) | Fixed in part | 0.4.0 |
| [Revoked rows returned during a copy](bugs/holds/bug-revoked-rows-returned-during-a-copy.md) | Fixed in part | 0.4.0 |
| [A tablet that returned in a hold kept a timed grant](bugs/holds/bug-a-returning-tablet-kept-a-timed-grant.md) | Fixed in part | 0.4.1 |
| [Three faults where a hold meets a lost history](bugs/holds/bug-a-hold-beside-a-lost-history.md) | Fixed | 0.4.0 |
| [A long deploy emptied joined buckets](bugs/holds/bug-a-long-deploy-emptied-joined-buckets.md) | Fixed | 0.4.0 |
| [A long outage took the grants that lasted](bugs/holds/bug-a-long-outage-took-lasting-grants.md) | Fixed | 0.4.0 |
| [A new session missed the end of a hold](bugs/holds/bug-a-new-session-missed-the-end-of-a-hold.md) | Fixed | 0.4.0 |
| [A second hold emptied a granted table](bugs/holds/bug-a-second-hold-emptied-a-table.md) | Fixed | 0.4.0 |
| [A timed share changed its bucket as its end neared](bugs/holds/bug-a-timed-share-changed-its-bucket.md) | Fixed | 0.4.0 |
| [A start on empty disks took a held table's rows off every tablet](bugs/holds/bug-empty-disks-forget-a-hold.md) | Fixed | 0.4.0 |
| [Timed grants outlived their time](bugs/holds/bug-timed-grants-outlived-their-time.md) | Fixed | 0.4.0 |
| [A tablet that dropped a subscription in a hold kept an ended grant](bugs/holds/bug-a-dropped-subscription-kept-a-timed-grant.md) | Fixed | 0.4.1 |
| [A spare brought a held tablet a row that had been withdrawn](bugs/holds/bug-a-spare-brought-a-withdrawn-row.md) | Fixed | 0.4.1 |
| [An expiry counted as a window](bugs/holds/bug-an-expiry-counted-as-a-window.md) | Fixed | 0.4.1 |
| [Held tablets were served states that no commit had](bugs/holds/bug-holds-served-states-that-no-commit-had.md) | Fixed | 0.4.1 |
| [One clock judged what was not a filter](bugs/holds/bug-one-clock-judged-what-was-not-a-filter.md) | Fixed | 0.4.1 |
| [Wrong clocks gave rows out, and took them away](bugs/holds/bug-three-clocks-decided-grants.md) | Fixed | 0.4.1 |
| [An outage during a hold leaves the table's new readers with no checkpoint](bugs/holds/bug-an-outage-in-a-hold-leaves-no-checkpoint.md) | Open | |
| [Changes that only a copy can follow kept that copy from ever ending](bugs/holds/bug-steady-changes-kept-a-copy-from-ending.md) | Open | |
| [A held tablet gets a checkpoint below one that was announced to it](bugs/holds/bug-a-held-tablet-gets-a-checkpoint-below-an-announced-one.md) | Open | |

### The store and disks: bugs

| Entry | State | Release |
| --- | --- | --- |
| [A stopping node waited for a whole merge](bugs/store/bug-a-drain-waited-for-a-merge.md) | Fixed | 0.3.0 |
| [`status` said Healthy while every flush failed](bugs/store/bug-a-failing-store-was-healthy.md) | Fixed | 0.3.0 |
| [A node whose disk was over half full could not catch up](bugs/store/bug-a-half-full-disk.md) | Fixed | 0.3.0 |
| [A restart put off the purge, the scrub and the log's expiry](bugs/store/bug-a-restart-put-off-purge-and-scrub.md) | Fixed | 0.3.0 |
| [Copies spread one flipped bit to every node](bugs/store/bug-copies-spread-damage.md) | Fixed | 0.3.0 |
| [A node with a damaged row index could exit without marking its data](bugs/store/bug-exit-before-damage-is-marked.md) | Fixed | 0.3.0 |
| [A sole voter with a damaged log never started](bugs/store/bug-sole-voter-with-a-damaged-log.md) | Fixed | 0.3.0 |
| [The backlog fills its reader's disk](bugs/store/bug-the-backlog-fills-its-readers-disk.md) | Fixed | 0.4.0 |
| [A damaged lock file was not named](bugs/store/bug-a-damaged-lock-file-was-not-named.md) | Fixed | 0.4.1 |
| [A passing read error lost every disk](bugs/store/bug-a-passing-read-error-lost-every-disk.md) | Fixed | 0.4.1 |
| [A returning read replica filled its own disk](bugs/store/bug-a-returning-replica-filled-its-disk.md) | Fixed | 0.4.1 |
| [One damaged bit in a scratch file removed live rows, or put a wrong value in a snapshot](bugs/store/bug-damaged-scratch-files-went-unnoticed.md) | Fixed | 0.5.1 |

### The cluster: bugs

| Entry | State | Release |
| --- | --- | --- |
| [An emptied voter whose name was late served as a ready read replica](bugs/cluster/bug-emptied-voter-stays-replica.md) | Fixed in part | 0.3.0 |
| [A clone dropped production's slot, and a failed `teardown` stopped replication](bugs/cluster/bug-a-clone-drops-productions-slot.md) | Fixed | 0.3.0 |
| [A cluster gave itself away](bugs/cluster/bug-a-cluster-gives-itself-away.md) | Fixed | 0.3.0 |
| [A copy from a hung disk never ended](bugs/cluster/bug-a-copy-from-a-hung-disk.md) | Fixed | 0.3.0 |
| [A replica that was late for two seconds lost its place in every log](bugs/cluster/bug-a-late-replica-lost-its-entries.md) | Fixed | 0.3.0 |
| [A voter that could not read Postgres kept the lead](bugs/cluster/bug-leader-without-postgres.md) | Fixed | 0.3.0 |
| [One voter's wrong slot prefix stopped the cluster](bugs/cluster/bug-one-voter-with-another-prefix.md) | Fixed | 0.3.0 |
| [Read replicas stayed with a feeder whose disk hung](bugs/cluster/bug-replicas-stay-with-a-hung-feeder.md) | Fixed | 0.3.0 |
| [A node with an older `--peers` never found the cluster](bugs/cluster/bug-stale-peers.md) | Fixed | 0.3.0 |
| [A hung disk passed for a lost majority](bugs/cluster/bug-a-hung-disk-passed-for-a-lost-majority.md) | Fixed | 0.4.0 |
| [A read barrier gave up on voters that were only late](bugs/cluster/bug-a-read-gave-up-on-late-voters.md) | Fixed | 0.4.0 |
| [A voter that took a copy kept the others from starting](bugs/cluster/bug-a-copying-voter-blocked-a-restart.md) | Fixed | 0.4.1 |
| [A node whose disk hung counted as working](bugs/cluster/bug-a-hung-disk-counted-as-working.md) | Fixed | 0.4.1 |
| [A leader whose login lacked a grant kept the lead](bugs/cluster/bug-a-leader-without-a-grant.md) | Fixed | 0.4.1 |
| [A node followed a rival of its own history](bugs/cluster/bug-a-node-followed-a-rival-of-its-own-history.md) | Fixed | 0.4.1 |
| [A replica that had said goodbye was missed](bugs/cluster/bug-a-stopped-replica-was-missed.md) | Fixed | 0.4.1 |
| [A wait for the source passed for an election](bugs/cluster/bug-a-wait-for-the-source-passed-for-an-election.md) | Fixed | 0.4.1 |
| [A node whose reads hung stayed ready](bugs/cluster/bug-hung-reads-left-a-node-ready.md) | Fixed | 0.4.1 |
| [Staging joined production on MySQL and MongoDB](bugs/cluster/bug-staging-joined-production-on-mysql-and-mongodb.md) | Fixed | 0.4.1 |
| [A filling replica waited longer for each dead peer](bugs/cluster/bug-a-filling-replica-waited-longer-for-each-dead-peer.md) | Fixed | 0.5.0 |
| [An ephemeral replica between feeders kept its disk](bugs/cluster/bug-an-ephemeral-replica-between-feeders-kept-its-disk.md) | Fixed | 0.5.0 |
| [A known read replica with a new disk waited for the source](bugs/cluster/bug-a-replaced-replica-waited-for-the-source.md) | Fixed | 0.5.1 |
| [Voters elected leaders for ever beside the record of another owner](bugs/cluster/bug-voters-elected-for-ever-beside-another-owner.md) | Fixed | 0.5.1 |
| [Two voters split the vote twice](bugs/cluster/bug-two-voters-split-the-vote-twice.md) | Fixed | 0.5.1 |
| [A read barrier waited for the entries of a lost log](bugs/cluster/bug-a-barrier-waited-for-a-lost-log.md) | Fixed | |
| [Replicas fetch a whole copy after a cold start](bugs/cluster/bug-replicas-fetch-a-copy-after-a-cold-start.md) | Open | |

### Restores and cold starts: bugs

| Entry | State | Release |
| --- | --- | --- |
| [Disks from two foundings never start](bugs/restores/bug-disks-from-two-foundings.md) | Open | |
| [Three cold starts that are cut short need an operator](bugs/restores/bug-three-starts-that-are-cut-short.md) | Open | |
| [What a disaster still costs](bugs/restores/what-a-disaster-still-costs.md) | Open | |
| [What a restore leaves no sign of](bugs/restores/what-a-restore-leaves-no-sign-of.md) | No fix | |
| [A restore of both sides: checkpoints went back, and a deploy is undone](bugs/restores/bug-a-restore-of-both-sides.md) | Fixed in part | 0.3.0 |
| [Tablets download again after a loss that did not touch them](bugs/restores/bug-downloads-after-a-loss-that-touched-nothing.md) | Fixed in part | 0.4.0 |
| [Four things that a cold start cannot know](bugs/restores/bug-what-a-cold-start-cannot-know.md) | Fixed in part | 0.4.0, 0.4.1 |
| [A restore of both sides passed for a reboot](bugs/restores/bug-a-restore-of-both-sides-passed-for-a-reboot.md) | Fixed in part | 0.4.1 |
| [A voter could not lead with a fresh copy](bugs/restores/bug-a-voter-could-not-lead-with-a-fresh-copy.md) | Fixed in part | 0.4.1 |
| [Published commits were taken back unasked](bugs/restores/bug-published-commits-were-taken-back-unasked.md) | Fixed in part | 0.5.0 |
| [A deposed leader's op ids were used twice](bugs/restores/bug-a-deposed-leaders-ids.md) | Fixed | 0.3.0 |
| [A list of hosts was taken for one address](bugs/restores/bug-a-list-of-hosts-was-one-address.md) | Fixed | 0.3.0 |
| [After a reboot, a tablet that had missed a deploy needed Postgres](bugs/restores/bug-a-missed-deploy-passes-for-lost-history.md) | Fixed | 0.3.0 |
| [The record of an earlier cluster stopped the present one](bugs/restores/bug-a-restored-record-of-an-earlier-cluster.md) | Fixed | 0.3.0 |
| [Disks from before a rebuild undid its deploys](bugs/restores/bug-versions-of-another-history.md) | Fixed | 0.3.0 |
| [Wrong clocks made a cold start pick the older branch](bugs/restores/bug-wrong-clocks-pick-the-older-branch.md) | Fixed | 0.3.0 |
| [A stale dump was taken for a `pg_upgrade`](bugs/restores/bug-a-dump-passes-for-an-upgrade.md) | Fixed | 0.3.0, 0.4.1 |
| [A reboot of both sides makes every tablet download everything](bugs/restores/bug-a-reboot-renames-every-bucket.md) | Fixed | 0.4.0 |
| [Emptied voters started afresh beside a learner that had everything](bugs/restores/bug-emptied-voters-ignored-a-learner.md) | Fixed | 0.4.0 |
| [A cold start left out the best disk](bugs/restores/bug-a-cold-start-left-out-the-best-disk.md) | Fixed | 0.4.1 |
| [A voter with a full disk kept the others from starting](bugs/restores/bug-a-full-voter-blocked-a-cold-start.md) | Fixed | 0.4.1 |
| [A loaded dump rolled the record back](bugs/restores/bug-a-loaded-dump-rolled-the-record-back.md) | Fixed | 0.4.1 |
| [MongoDB's record had no owner once it had moved](bugs/restores/bug-a-moved-record-had-no-owner.md) | Fixed | 0.4.1 |
| [A restore of MySQL and the disks undid a deploy](bugs/restores/bug-a-restore-of-mysql-and-the-disks-undid-a-deploy.md) | Fixed | 0.4.1 |
| [A restored MongoDB asked for no deploy](bugs/restores/bug-a-restored-mongodb-asked-for-no-deploy.md) | Fixed | 0.4.1 |
| [A silent first host blocked every cold start](bugs/restores/bug-a-silent-first-host-blocked-cold-starts.md) | Fixed | 0.4.1 |
| [A timer passed over the best voter](bugs/restores/bug-a-timer-passed-over-the-best-voter.md) | Fixed | 0.4.1 |
| [A voter and a learner waited for each other](bugs/restores/bug-a-voter-and-a-learner-waited-for-each-other.md) | Fixed | 0.4.1 |
| [MySQL's record stayed empty if it was added later](bugs/restores/bug-an-added-record-stayed-empty.md) | Fixed | 0.4.1 |
| [Emptied voters waited at an old primary](bugs/restores/bug-emptied-voters-waited-at-an-old-primary.md) | Fixed | 0.4.1 |
| [Five seeds in seventeen thousand](bugs/restores/bug-five-seeds-in-seventeen-thousand.md) | Fixed | 0.4.1 |
| [A voter and a former one waited for each other after a restore](bugs/restores/bug-two-restored-voters-waited-for-each-other.md) | Fixed | 0.4.1 |
| [A restored slot prefix undid a deploy](bugs/restores/bug-a-restored-prefix-undid-a-deploy.md) | Fixed | 0.4.1, 0.5.0 |
| [Lost disks followed the old primary](bugs/restores/bug-lost-disks-followed-the-old-primary.md) | Fixed | 0.4.1, 0.5.0 |
| [Lost disks took silence for no failover](bugs/restores/bug-lost-disks-took-silence-for-no-failover.md) | Fixed | 0.4.1, 0.5.0 |
| [Signs of a restore that went unused](bugs/restores/bug-signs-of-a-restore-that-went-unused.md) | Fixed | 0.4.1, 0.5.0 |
| [A backup from between two slots undid a deploy](bugs/restores/bug-a-backup-from-between-two-slots-undid-a-deploy.md) | Fixed | 0.5.0 |
| [A backup of a branch that was given up needed no `adopt`](bugs/restores/bug-a-backup-of-a-given-up-branch-needed-no-adopt.md) | Fixed | 0.5.0 |
| [A cold start followed the old primary](bugs/restores/bug-a-cold-start-followed-the-old-primary.md) | Fixed | 0.5.0 |
| [`voters recover` was accepted on an earlier cluster's disk](bugs/restores/bug-recover-was-accepted-on-an-earlier-cluster.md) | Fixed | 0.5.0 |
| [A dump that was loaded in place took commits back with no `adopt`](bugs/restores/bug-a-dump-loaded-in-place-needed-no-adopt.md) | Fixed | 0.5.1 |
| [A failover hid a restore](bugs/restores/bug-a-failover-hid-a-restore.md) | Fixed | 0.5.1 |
| [A restore of Postgres in mid-transaction stopped sync until the app wrote](bugs/restores/bug-a-restore-in-mid-transaction-stopped-sync.md) | Fixed | 0.5.1 |
| [Five seeds failed in disasters with several sources](bugs/restores/bug-five-seeds-of-several-sources.md) | Fixed | 0.5.1 |
| [The record aborted the application's `pg_restore`](bugs/restores/bug-the-record-aborted-a-restore.md) | Fixed | 0.5.1 |
| [On MySQL, a move to a clone hid a restore, even one for which `status` had asked for `adopt`](bugs/restores/bug-mysql-failover-hides-a-restore.md) | Fixed | 0.5.1 |
| [A whole dump still took commits back with no `adopt`: on MySQL, and in two ordinary setups of Postgres](bugs/restores/bug-whole-dump-in-place-still-needs-no-adopt.md) | Open | |
| [bucketsync could release a commit that waited for a synchronous standby](bugs/restores/bug-a-wildcard-released-a-commit-that-asked-to-wait.md) | Fixed | 0.5.1 |
| [An `adopt` that had not been taken up held for any later server of the same name](bugs/restores/bug-adopt-held-for-a-later-restore.md) | Fixed | 0.5.1 |
| [Three new seeds with disasters fail](bugs/restores/bug-three-new-seeds-with-disasters.md) | Fixed | |
| [Old disks resumed from a slot that had been made again on a restored source](bugs/restores/bug-old-disks-resumed-on-an-adopted-source.md) | Fixed | 0.5.1 |
| [Whole dumps still passed for migrations, on all three databases](bugs/restores/bug-dumps-that-passed-for-migrations.md) | Fixed | |
| [Imports, seed scripts and `OPTIMIZE TABLE` passed for dumps](bugs/restores/bug-imports-and-upkeep-passed-for-dumps.md) | Fixed | |
| [Disks that are lost between a dump's load and `adopt` undo later deploys and revocations](bugs/restores/bug-disks-lost-before-adopt-undo-deploys.md) | Open | |

### The archive: bugs

| Entry | State | Release |
| --- | --- | --- |
| [No replay was proven on MySQL or MongoDB](bugs/archive/bug-no-replay-was-proven-on-mysql-or-mongodb.md) | Fixed in part | 0.4.1 |
| [One failed read left a standby region waiting for the old voters](bugs/archive/bug-a-failed-restore-stranded-a-standby-region.md) | Fixed | 0.4.0 |
| [One commit to a joined table made every tablet download everything after a restore](bugs/archive/bug-a-joined-commit-spoilt-the-replays-proof.md) | Fixed | 0.4.0 |
| [A reset on staging replaced production's archive](bugs/archive/bug-a-reset-took-a-live-archive.md) | Fixed | 0.4.0 |
| [A restore over a slow link never ended](bugs/archive/bug-a-restore-over-a-slow-link-never-ended.md) | Fixed | 0.4.0 |
| [An archive that was not mounted yet cost the fleet every bucket](bugs/archive/bug-an-empty-archive-started-a-new-cluster.md) | Fixed | 0.4.0 |
| [An archive that was away for 2 s undid a deploy](bugs/archive/bug-an-absent-archive-undid-a-deploy.md) | Fixed | 0.4.0, 0.4.1 |
| [A failed reset ran later](bugs/archive/bug-a-failed-reset-ran-later.md) | Fixed | 0.4.1 |
| [A flipped bit reached the archive](bugs/archive/bug-a-flipped-bit-reached-the-archive.md) | Fixed | 0.4.1 |
| [A hung archive let a lesser log start the cluster](bugs/archive/bug-a-hung-archive-let-a-lesser-log-start.md) | Fixed | 0.4.1 |
| [The listing of a folder hid its errors](bugs/archive/bug-a-listing-hid-its-errors.md) | Fixed | 0.4.1 |
| [A new leader called the archive current](bugs/archive/bug-a-new-leader-called-the-archive-current.md) | Fixed | 0.4.1 |
| [A new voter wrote an archive under the mount point](bugs/archive/bug-a-new-voter-wrote-under-the-mount-point.md) | Fixed | 0.4.1 |
| [A restore passed over a sound archive](bugs/archive/bug-a-restore-passed-over-a-sound-archive.md) | Fixed | 0.4.1 |
| [A single node with a damaged log passed over its archive](bugs/archive/bug-a-single-node-passed-over-its-archive.md) | Fixed | 0.4.1 |
| [A young backup passed over an absent archive](bugs/archive/bug-a-young-backup-passed-over-the-archive.md) | Fixed | 0.4.1 |
| [An error passed for an empty listing](bugs/archive/bug-an-error-passed-for-an-empty-listing.md) | Fixed | 0.4.1 |
| [An image was deleted under a restore](bugs/archive/bug-an-image-was-deleted-under-a-restore.md) | Fixed | 0.4.1 |
| [An upload over a slow link never ended, and a download could change objects](bugs/archive/bug-an-upload-over-a-slow-link-never-ended.md) | Fixed | 0.4.1 |
| [Another cluster's record made old disks ignore their own archive](bugs/archive/bug-another-clusters-record-hid-the-archive.md) | Fixed | 0.4.1 |
| [One hung upload gave the next two hours](bugs/archive/bug-one-hung-upload-gave-the-next-two-hours.md) | Fixed | 0.4.1 |
| [The archive deleted on trust](bugs/archive/bug-the-archive-deleted-on-trust.md) | Fixed | 0.4.1 |
| [The archive took a mount point, or a gateway, for its store](bugs/archive/bug-the-archive-trusted-what-stood-before-it.md) | Fixed | 0.4.1 |
| [Voters asked for an operator during a restore](bugs/archive/bug-voters-asked-for-an-operator-during-a-restore.md) | Fixed | 0.4.1 |
| [A stale archive vouched for a restore](bugs/archive/bug-a-stale-archive-vouched-for-a-restore.md) | Fixed | 0.4.1, 0.5.0 |
| [A lost record passed for a founding that was cut short](bugs/archive/bug-a-lost-record-passed-for-a-founding-that-was-cut-short.md) | Fixed in part | 0.5.0 |
| [A restore from the archive hung for good if the log that it had just written was damaged](bugs/archive/bug-a-restore-hung-on-its-own-damaged-log.md) | Fixed | 0.5.1 |
| [A record that had only an owner, beside an unmounted archive, let empty disks found a new cluster](bugs/archive/bug-an-owner-alone-founded-a-new-cluster.md) | Fixed | 0.5.1 |
| [After a bulk job, a restore from the archive made tablets download everything](bugs/archive/bug-a-bulk-job-defeats-the-archive.md) | Fixed | |

### Upgrades: bugs

| Entry | State | Release |
| --- | --- | --- |
| [After an upgrade, a file that went back to the earlier config was ignored](bugs/upgrades/bug-an-upgrade-forgets-which-file-was-deployed.md) | Fixed | 0.3.0 |
| [The end of an upgrade was assumed](bugs/upgrades/bug-the-end-of-an-upgrade-was-assumed.md) | Fixed | 0.3.0 |
| [A definition that an upgrade had suspended was served from its fallback](bugs/upgrades/bug-a-suspended-definition-was-served.md) | Fixed | 0.4.0 |
| [A leader of release 0.3 sent a column that a pin left out](bugs/upgrades/bug-an-old-leader-unpins-the-star.md) | Fixed | 0.4.0 |
| [In a rolling upgrade, each bookmark that met an old node cost an era](bugs/upgrades/bug-bookmarks-spend-eras-in-an-upgrade.md) | Fixed | 0.4.0 |
| [A deploy during an upgrade left a voter of 0.3 serving nobody](bugs/upgrades/bug-join-deployed-while-an-old-voter-is-away.md) | Fixed | 0.4.0 |
| [A denial lapsed during the upgrade](bugs/upgrades/bug-a-denial-lapsed-in-the-upgrade.md) | Fixed | 0.4.1 |
| [An upgrade skipped the lookups on MongoDB](bugs/upgrades/bug-an-upgrade-skipped-lookups-on-mongodb.md) | Fixed | 0.4.1 |
| [An upgrade unmatched a claim of 9999](bugs/upgrades/bug-an-upgrade-unmatched-a-claim-of-9999.md) | Fixed | 0.4.1 |
| [Names in service showed a column that only other users are sent](bugs/upgrades/bug-names-in-service-showed-what-only-others-are-sent.md) | Fixed | 0.4.1 |
| [Names were sealed while a voter of 0.4.0 was booting](bugs/upgrades/bug-names-were-sealed-in-mid-upgrade.md) | Fixed | 0.4.1 |
| [Sealing took a user past her limit of buckets](bugs/upgrades/bug-sealing-doubled-a-users-buckets.md) | Fixed | 0.4.1 |
| [The upgrade's sealing ended a hold](bugs/upgrades/bug-sealing-ended-a-hold.md) | Fixed | 0.4.1 |
| [A new replica did not follow old voters after a loss](bugs/upgrades/bug-a-new-replica-did-not-follow-old-voters-after-a-loss.md) | Fixed | 0.5.0 |
| [An older voter that leads again](bugs/upgrades/bug-a-voter-of-0-4-0-leads-again.md) | Fixed | 0.5.0 |
| [A leader that crashed in mid-upgrade could stop the whole cluster](bugs/upgrades/bug-an-upgrade-stopped-the-cluster.md) | Fixed | 0.5.0 |
| [Commands misread an old node in mid-upgrade](bugs/upgrades/bug-commands-misread-an-old-leader.md) | Fixed | 0.5.0 |
| [`status` overlooked an old replica with no name](bugs/upgrades/bug-status-overlooked-an-old-replica-with-no-name.md) | Fixed | 0.5.0 |
| [The deploy that a restore asks for changed what NULL means](bugs/upgrades/deploy-after-a-restore-changed-null.md) | Fixed | 0.5.1 |
| [Restored disks brought back PowerSync's meaning of NULL](bugs/upgrades/restore-brought-back-the-old-null.md) | Fixed | 0.5.1 |
| [A rollback changed what NULL means](bugs/upgrades/rollback-changed-the-meaning-of-null.md) | Fixed | 0.5.1 |
| [Regression: an upgrade from 0.5.0 that outlasted MongoDB's oplog stopped sync until `adopt`](bugs/upgrades/bug-mongodb-upgrade-past-the-oplog-needs-adopt.md) | Fixed | 0.5.1 |
| [Raising the revision shut out a cluster of 0.4.1](bugs/upgrades/bug-raising-the-revision-shut-out-0-4-1.md) | Fixed | 0.5.1 |
| [Regression: the upgrade empties `owner = nullif(auth.user_id(), '0')` for a numeric `sub`](bugs/upgrades/bug-upgrade-empties-nullif-of-a-numeric-sub.md) | Open | |
| [The upgrade holds tablets on a partitioned table whose ids cannot clash](bugs/upgrades/bug-upgrade-holds-partitions-whose-ids-cannot-clash.md) | Fixed | 0.5.1 |
| [The upgrade silently renames the rows of a partition whose columns are in another order](bugs/upgrades/bug-upgrade-renames-a-partitions-rows.md) | Fixed | 0.5.1 |
| [A config of 0.5.0 lost its meaning of `matches` at a rollback, or on empty disks](bugs/upgrades/bug-rollback-forgot-the-meaning-of-matches.md) | Fixed | 0.5.1 |
| [The upgrade from 0.4.1 held tablets for a whole comparison, although no key had changed](bugs/upgrades/bug-upgrade-held-tablets-whose-keys-were-unchanged.md) | Fixed | 0.5.1 |
| [The upgrade kept rows that a cast of `char(n)` had let through](bugs/upgrades/bug-upgrade-kept-rows-of-old-casts.md) | Fixed | 0.5.1 |
| [The upgrade from 0.4.1 renames two kinds of bucket](bugs/upgrades/bug-upgrade-renames-two-kinds-of-bucket.md) | Open | |
| [The last old node refuses tablets while it drains](bugs/upgrades/bug-the-last-old-node-refuses-while-it-drains.md) | Open | |

### Load and memory: bugs

| Entry | State | Release |
| --- | --- | --- |
| [A shared lookup was bounded by its number of results, and not their size](bugs/load/bug-lookup-outgrows-budget.md) | Fixed | 0.3.0 |
| [Clients within the limits used up a node's open files](bugs/load/bug-runs-out-of-files.md) | Fixed | 0.3.0 |
| [A leader that was starved of processor time kept the lead](bugs/load/bug-slow-leader-keeps-the-lead.md) | Fixed | 0.3.0 |
| [One snapshot of large rows held all of them in memory](bugs/load/bug-snapshot-holds-whole-bucket.md) | Fixed | 0.3.0 |
| [A stream that waited for its user's turn went silent, and outlived its token](bugs/load/bug-waiting-stream-outlives-token.md) | Fixed | 0.3.0 |
| [The records of ended streams filled a small node for good, and it reported health](bugs/load/bug-ended-streams-filled-a-small-node.md) | Fixed | 0.5.1 |
| [First downloads of a busy bucket took a node far past its memory budget](bugs/load/bug-first-downloads-of-a-busy-bucket-outgrew-the-budget.md) | Fixed | 0.5.1 |
| [One user's devices took every stream of a node](bugs/load/bug-one-user-took-every-connection.md) | Fixed | 0.5.1 |
| [One user's waiting snapshot requests took a node past its budget](bugs/load/bug-waiting-snapshots-outgrew-the-budget.md) | Fixed | 0.5.1 |
| [Waiting write checkpoints took the places of streams](bugs/load/bug-waiting-write-checkpoints-took-the-streams-places.md) | Fixed | 0.5.1 |
| [A link that slowed got no limit](bugs/load/bug-a-link-that-slowed-got-no-limit.md) | Fixed | |
| [Reconnects in a loop starved returning tablets](bugs/load/bug-reconnects-starved-returning-tablets.md) | Fixed | |

### The protocol and clients: bugs

| Entry | State | Release |
| --- | --- | --- |
| [A tablet within the limit on buckets could never reconnect](bugs/serving/bug-many-buckets-cannot-reconnect.md) | Fixed | 0.3.0 |
| [A priority's completion was skipped when its round was given up](bugs/serving/bug-priority-never-completed.md) | Fixed | 0.3.0 |
| [`downloadSnapshot` deleted the app's own files](bugs/serving/bug-snapshot-package-deletes-apps-files.md) | Fixed | 0.3.0 |
| [After a snapshot, a priority counted as synced while its raw table was empty](bugs/serving/bug-snapshot-raw-table-empty-at-priority.md) | Fixed | 0.3.0 |
| [A snapshot resumed for the wrong user, and not after an unrelated deploy](bugs/serving/bug-snapshot-resume.md) | Fixed | 0.3.0 |
| [The browser example merged two entries into one wrong row](bugs/serving/bug-example-merges-entries.md) | Fixed | 0.3.0, 0.4.0 |
| [A client that checks the order of op ids never synced](bugs/serving/bug-op-ids-did-not-rise.md) | Fixed | 0.4.0 |
| [Priority 0 waited for pending uploads on an open stream](bugs/serving/bug-priority-0-waited-for-uploads.md) | Fixed | 0.4.0 |
| [The bookmark's position went back within a round](bugs/serving/bug-the-bookmark-went-back.md) | Fixed | 0.4.0 |
| [A pause passed for a full link](bugs/serving/bug-a-pause-passed-for-a-full-link.md) | Fixed | 0.4.1 |
| [Half an emoji stopped all of a device's sync](bugs/serving/bug-half-an-emoji-stopped-a-device.md) | Fixed | 0.4.1 |
| [Older SDKs never deleted a snapshot's rows](bugs/serving/bug-older-sdks-kept-a-snapshots-rows.md) | Fixed | 0.4.1 |
| [The tabs' time limits for a snapshot added up](bugs/serving/bug-the-tabs-time-limits-added-up.md) | Fixed | 0.4.1 |
| [A soft clear keeps deleted rows](bugs/serving/bug-a-soft-clear-keeps-deleted-rows.md) | Fixed | 0.5.0 |
| [An HAProxy that was short of CPU cut the streams of sound nodes](bugs/serving/bug-a-late-haproxy-cut-sound-nodes.md) | Fixed | 0.5.1 |
| [Behind the shipped HAProxy config, a node kept the stream of a tablet that had left](bugs/serving/bug-haproxy-hid-a-hang-up.md) | Fixed | 0.5.1 |
| [A node whose tablets' threads hung passed its probes](bugs/serving/bug-hung-threads-passed-the-probes.md) | Fixed | 0.5.1 |
| [Behind the shipped HAProxy config, tablets that read steadily were dropped as stalled](bugs/serving/bug-slow-tablets-behind-haproxy-passed-for-stalled.md) | Fixed | 0.5.1 |
| [An urgent bucket overwrote the last query's row in the stock SDK, for good](bugs/serving/bug-an-urgent-bucket-overwrote-the-last-querys-row.md) | Fixed | 0.5.1 |
| [A subscription that was too large took others down with it](bugs/serving/bug-a-large-subscription-failed-others.md) | Fixed | 0.5.1 |
| [The leads on serving of 0.5.0](bugs/serving/the-leads-on-serving-of-0-5-0.md) | Fixed | 0.5.1 |
| [HAProxy gave up a herd's handshakes](bugs/serving/bug-haproxy-gave-up-a-herds-handshakes.md) | Fixed | |
| [HAProxy's retries found no node](bugs/serving/bug-haproxy-retries-found-no-node.md) | Fixed | |
| [HAProxy's script took down the servers of other backends](bugs/serving/bug-haproxy-took-down-other-backends-servers.md) | Fixed | |

### Write checkpoints: bugs

| Entry | State | Release |
| --- | --- | --- |
| [An SDK with a huge number was refused for good](bugs/write-checkpoints/bug-an-sdk-with-a-huge-number-was-refused-for-good.md) | Fixed in part | 0.5.0 |
| [Write checkpoints were taken back, and a missed deploy needed Postgres](bugs/write-checkpoints/bug-write-checkpoints-taken-back.md) | Fixed | 0.3.0 |
| [Write checkpoints came early, or went back](bugs/write-checkpoints/bug-write-checkpoints-early-or-lost.md) | Fixed | 0.4.0 |
| [A lifted write checkpoint stood still, and released writes early](bugs/write-checkpoints/bug-a-lifted-number-stood-still.md) | Fixed | 0.4.1 |
| [One refresh while the source was away stopped an app](bugs/write-checkpoints/bug-a-refresh-in-an-outage-stopped-sync.md) | Fixed | 0.4.1 |
| [An earlier user's number released a write during a hold](bugs/write-checkpoints/bug-an-earlier-users-number-released-a-write.md) | Fixed | 0.4.1 |
| [An app in `requests` mode could not sync while the source was away](bugs/write-checkpoints/bug-checkpoint-requests-needed-the-source.md) | Fixed | 0.4.1 |
| [A device's next user waited for ever, if he had once chosen his numbers](bugs/write-checkpoints/bug-the-next-user-awaited-anothers-number.md) | Fixed | 0.4.1 |
| [A write checkpoint that was chosen above the clock went back](bugs/write-checkpoints/bug-a-high-write-checkpoint-went-back.md) | Fixed | 0.4.1, 0.5.0 |
| [Lifted write checkpoints went back after a second loss](bugs/write-checkpoints/bug-lifted-write-checkpoints-went-back.md) | Fixed | 0.5.0 |
| [A setting of our role hid that Postgres was read-only](bugs/write-checkpoints/bug-a-roles-setting-hid-a-fence.md) | Fixed | 0.5.1 |
| [Beside two Postgres primaries, a write was confirmed and missing](bugs/write-checkpoints/bug-two-primaries-confirmed-unread-writes.md) | Fixed | 0.5.1 |
| [Other users' write checkpoints passed the answer to a repeated request](bugs/write-checkpoints/bug-repeated-request-is-passed-by-other-users.md) | Fixed | 0.5.1 |
| [Following "Move to another server" confirmed writes that the nodes had not read](bugs/write-checkpoints/bug-the-move-runbook-confirmed-unread-writes.md) | Fixed | 0.5.1 |
| [After a loss of the disks, returning tablets were refused while write checkpoints were withheld](bugs/write-checkpoints/bug-returning-tablets-were-refused-after-lost-disks.md) | Fixed | |

### Uploads: bugs

| Entry | State | Release |
| --- | --- | --- |
| [A restored phone lost an edit](bugs/uploads/bug-a-restored-phone-lost-an-edit.md) | Fixed | 0.5.1 |
| [A device overwrote the office's correction](bugs/uploads/bug-a-device-overwrote-the-offices-correction.md) | Fixed | 0.5.1 |
| [A filled column hid a conflict](bugs/uploads/bug-a-filled-column-hid-a-conflict.md) | Fixed | 0.5.1 |
| [A later trigger hid a conflict](bugs/uploads/bug-a-later-trigger-hid-a-conflict.md) | Fixed | 0.5.1 |
| [A moved row lost its stamps](bugs/uploads/bug-a-moved-row-lost-its-stamps.md) | Fixed | 0.5.1 |
| [A second try undid a later write](bugs/uploads/bug-a-second-try-undid-a-later-write.md) | Fixed | 0.5.1 |
| [A soft delete refused every deletion](bugs/uploads/bug-a-soft-delete-refused-every-deletion.md) | Fixed | 0.5.1 |
| [A write that could never pass blocked a device](bugs/uploads/bug-a-write-that-could-never-pass-blocked-a-device.md) | Fixed | 0.5.1 |
| [An old shard confirmed a deletion](bugs/uploads/bug-an-old-shard-confirmed-a-deletion.md) | Fixed | 0.5.1 |
| [An undone rename hid a conflict](bugs/uploads/bug-an-undone-rename-hid-a-conflict.md) | Fixed | 0.5.1 |
| [An unparsed body was answered as kept](bugs/uploads/bug-an-unparsed-body-was-answered-as-kept.md) | Fixed | 0.5.1 |
| [An upload changed every row with its id](bugs/uploads/bug-an-upload-changed-every-row-with-its-id.md) | Fixed | 0.5.1 |
| [An upload was applied twice after a caught error](bugs/uploads/bug-an-upload-was-applied-twice-after-a-caught-error.md) | Fixed | 0.5.1 |
| [Base64 was stored as letters](bugs/uploads/bug-base64-was-stored-as-letters.md) | Fixed | 0.5.1 |
| [Nested values changed on their way up](bugs/uploads/bug-nested-values-changed-on-their-way-up.md) | Fixed | 0.5.1 |
| [One locked row stopped every upload](bugs/uploads/bug-one-locked-row-stopped-every-upload.md) | Fixed | 0.5.1 |
| [Server-wins refused the whole upload](bugs/uploads/bug-server-wins-refused-the-whole-upload.md) | Fixed | 0.5.1 |
| [Stamps tripped on JSON and generated columns](bugs/uploads/bug-stamps-tripped-on-json-and-generated-columns.md) | Fixed | 0.5.1 |
| [The example gave false reasons](bugs/uploads/bug-the-example-gave-false-reasons.md) | Fixed | 0.5.1 |
| [The example lost a photo while it said "Up to date"](bugs/uploads/bug-the-example-lost-a-photo-while-up-to-date.md) | Fixed | 0.5.1 |
| [A device conflicted with its own deletion](bugs/uploads/bug-a-device-conflicted-with-its-own-deletion.md) | Fixed | 0.5.1 |
| [A device's own photo hid another's](bugs/uploads/bug-a-devices-own-photo-hid-anothers.md) | Fixed | 0.5.1 |
| [A row's hash kept edits from merging](bugs/uploads/bug-a-row-hash-kept-edits-from-merging.md) | Fixed | 0.5.1 |
| [A reloaded row hid the office's edit](bugs/uploads/bug-a-reloaded-row-hid-the-offices-edit.md) | Fixed | 0.5.1 |
| [Three tables on which a write went astray](bugs/uploads/bug-three-tables-on-which-a-write-goes-astray.md) | Fixed | 0.5.1 |
| [A write that always timed out blocked its queue](bugs/uploads/bug-a-write-that-always-times-out-blocked-its-queue.md) | Fixed | 0.5.1 |
| [The uploads' schema took a database's default rights, and its names](bugs/uploads/bug-the-schema-took-a-databases-defaults-and-names.md) | Fixed | 0.5.1 |
| [A device's own trigger dropped its edit](bugs/uploads/bug-a-devices-own-trigger-dropped-its-edit.md) | Fixed | 0.5.1 |
| [The package's test for a shard threw on a hardened database, and forgot a removed shard](bugs/uploads/bug-the-test-for-a-shard-threw-or-forgot.md) | Fixed | |

### Tokens and revocations: bugs

| Entry | State | Release |
| --- | --- | --- |
| [A second stolen device that had reconnected kept its rows](bugs/access/bug-a-second-device-reconnected-and-was-never-told.md) | Fixed in part | 0.4.1 |
| [A token whose `iat` was far ahead outwaited its revocation](bugs/access/bug-a-token-outwaited-its-revocation.md) | Fixed in part | 0.4.1 |
| [A node that could verify no token said that it was ready](bugs/access/bug-ready-without-keys.md) | Fixed | 0.3.0 |
| [A secret's name became the secret, and a key went to the log](bugs/access/bug-secrets-name-becomes-the-secret.md) | Fixed | 0.3.0 |
| [A revoked device got rows that were written after its revocation](bugs/access/bug-rows-after-a-revocation.md) | Fixed | 0.4.0 |
| [The list of devices misled the support desk](bugs/access/bug-the-list-of-devices-misled.md) | Fixed | 0.4.0 |
| [A revoked tablet was made to drop its token before it was told](bugs/access/bug-a-connected-thief-was-never-told.md) | Fixed | 0.4.1 |
| [A device that was revoked over 30 s after another kept its rows](bugs/access/bug-a-device-revoked-later-was-never-told.md) | Fixed | 0.4.1 |
| [A device with no token was listed as told, and kept its rows](bugs/access/bug-a-device-with-no-token-was-told-in-vain.md) | Fixed | 0.4.1 |
| [`devices revoke` did not wait for the archive](bugs/access/bug-a-revocation-did-not-await-the-archive.md) | Fixed | 0.4.1 |
| [A revocation waited for a hung voter](bugs/access/bug-a-revocation-waited-for-a-hung-voter.md) | Fixed | 0.4.1 |
| [Revoking one device kept the user's next from being emptied](bugs/access/bug-a-second-stolen-device-was-never-told.md) | Fixed | 0.4.1 |
| [A stream outlived its key's withdrawal from a JWKS](bugs/access/bug-a-stream-outlived-its-published-key.md) | Fixed | 0.4.1 |
| [`issuer` had no effect, and short secrets only drew a warning](bugs/access/bug-defaults-that-let-others-in.md) | Fixed | 0.4.1 |
| [One write kept a revoked device's rows through an outage](bugs/access/bug-one-write-defeated-a-revocation.md) | Fixed | 0.4.1 |
| [A revocation spared the thief's token, and refused the honest ones](bugs/access/bug-refused-tokens-and-the-issuers-clock.md) | Fixed | 0.4.1 |
| [`status`, `verify` and `devices revoke` overlooked a replica that did not answer](bugs/access/bug-reports-overlooked-silent-replicas.md) | Fixed | 0.4.1 |
| [Revocations swelled every write of the record](bugs/access/bug-revocations-swelled-every-write-of-the-record.md) | Fixed | 0.4.1 |
| [Snapshots went on after a revocation, in two ways](bugs/access/bug-snapshots-outlasted-revocations.md) | Fixed | 0.4.1 |
| [A read-only token saw users and devices](bugs/access/bug-a-read-only-token-saw-users-and-devices.md) | Fixed | 0.5.0 |
| [A write in an outage kept a revoked device's rows](bugs/access/bug-a-write-in-an-outage-kept-a-revoked-devices-rows.md) | Fixed | 0.5.0 |
| [One token with an early `iat` locked out the sound tablets of every user with a revoked device](bugs/access/bug-one-early-token-locked-out-other-users.md) | Fixed | 0.5.1 |

### Erasure: bugs

| Entry | State | Release |
| --- | --- | --- |
| [`erase` said Done while a replica held the row](bugs/erasure/bug-erase-forgot-a-replica.md) | Fixed | 0.3.0 |
| [`erase --ids-from` said Done and kept the ids](bugs/erasure/bug-erase-misses-listed-ids.md) | Fixed | 0.3.0 |
| [An erasure made a running download start over](bugs/erasure/bug-erase-restarts-a-download.md) | Fixed | 0.3.0 |
| [`erase` missed the files of unfinished writes in a folder](bugs/erasure/bug-erase-missed-unfinished-archive-files.md) | Fixed | 0.4.0 |
| [Bug: a verification kept erased ids](bugs/erasure/bug-a-verification-kept-erased-ids.md) | Fixed | 0.4.0, 0.4.1 |
| [A verification wrote ids after an erasure](bugs/erasure/bug-a-verification-wrote-ids-after-an-erasure.md) | Fixed | 0.4.1 |
| [Bug: an open transaction's files outlasted `erase`](bugs/erasure/bug-an-open-transactions-files-outlasted-erase.md) | Fixed | 0.4.1 |
| [`erase` left an id in a bucket's name](bugs/erasure/bug-erase-left-an-id-in-a-buckets-name.md) | Fixed | 0.4.1 |
| [`erase` missed the earlier of two replicas with one name](bugs/erasure/bug-erase-missed-the-earlier-twin.md) | Fixed | 0.4.1 |
| [`erase` passed over parts of the archive](bugs/erasure/bug-erase-passed-over-parts-of-the-archive.md) | Fixed | 0.4.1 |
| [`erase` missed some read replicas](bugs/erasure/bug-erase-missed-replicas.md) | Fixed | 0.4.1, 0.5.0 |
| [Restored voters forgot a read replica](bugs/erasure/bug-restored-voters-forgot-a-replica.md) | Fixed | 0.5.0 |
| [`erase` said Done beside a replica that held the row, once the voters' disks and then the record were lost](bugs/erasure/bug-erase-forgets-a-replica-after-a-move.md) | Fixed | 0.5.1 |
| [`erase` asked for replicas that had signed off, and an uninstall failed on the sign-off](bugs/erasure/bug-erase-asked-for-replicas-that-had-signed-off.md) | Fixed | 0.5.1 |
| [`erase` left a deleted user's key in the store and the archive, if her bucket had been held](bugs/erasure/bug-erase-kept-a-held-buckets-key.md) | Fixed | 0.5.1 |

### Commands and operations: bugs

| Entry | State | Release |
| --- | --- | --- |
| [Explain answered another question than the one asked](bugs/operating/bug-explain-form.md) | Fixed | 0.3.0 |
| [Damage that `verify --repair` could not mend](bugs/operating/bug-stray-rows.md) | Fixed | 0.3.0 |
| [`teardown` forgot what kept the next cluster safe](bugs/operating/bug-teardown-forgets.md) | Fixed | 0.3.0 |
| [`status` and `explain` showed an unknown lag as none](bugs/operating/bug-unknown-lag-shown-as-fine.md) | Fixed | 0.3.0 |
| [`status` said Healthy while a user was locked out](bugs/operating/bug-healthy-while-locked-out.md) | Fixed | 0.4.0 |
| [Bug: shared updates hid resets](bugs/operating/bug-shared-updates-hid-resets.md) | Fixed | 0.4.0 |
| [The status page cut its tables off on a phone, and dropped the selection](bugs/operating/bug-status-page-on-a-phone.md) | Fixed | 0.4.0 |
| [`verify` counted a row that returned to its window](bugs/operating/bug-verify-counted-a-row-that-returned-to-its-window.md) | Fixed | 0.4.0 |
| [One deeply nested request spoilt dry runs](bugs/operating/bug-a-deep-request-spoilt-dry-runs.md) | Fixed | 0.4.1 |
| [Any user could make `status` show a problem](bugs/operating/bug-any-user-could-raise-a-problem.md) | Fixed | 0.4.1 |
| [`explain` awaited a share with no holder](bugs/operating/bug-explain-awaited-a-share-with-no-holder.md) | Fixed | 0.4.1 |
| [Small faults of the status page and the browser example](bugs/operating/bug-small-faults-of-the-page-and-the-example.md) | Fixed | 0.4.1 |
| [Commands gave no answer while a deploy was awaited](bugs/operating/bug-commands-gave-no-answer-while-a-deploy-was-awaited.md) | Fixed | 0.5.0 |
| [`explain` overlooked empty checkpoints and silent nodes](bugs/operating/bug-explain-overlooked-empty-checkpoints-and-silent-nodes.md) | Fixed | 0.5.0 |
| [`explain` answered from the connections that it still had](bugs/operating/bug-explain-answered-from-the-connections-that-it-still-had.md) | Fixed | 0.5.1 |
| [On MySQL, `verify` failed on a large joined table](bugs/operating/bug-mysql-verify-failed-after-a-dropped-read.md) | Fixed | 0.5.1 |
| [`verify` passed totals that were in the wrong buckets](bugs/operating/bug-verify-passed-wrong-totals-and-joins.md) | Fixed | 0.5.1 |
| [`explain` cited a query of another table](bugs/operating/bug-explain-cited-another-tables-query.md) | Fixed | 0.5.1 |
| [`status` did not say why no sync config was active](bugs/operating/bug-status-hid-why-no-config-was-active.md) | Fixed | 0.5.1 |

### Tests: bugs

| Entry | State | Release |
| --- | --- | --- |
| [A MySQL fault test hung](bugs/tests/bug-a-mysql-fault-test-hung.md) | Likely fixed | 0.5.0 |
| [What the oracles excused](bugs/tests/bug-what-the-oracles-excused.md) | Fixed in part | 0.4.1 |
| [The crates could not be packaged](bugs/tests/bug-the-crates-could-not-be-packaged.md) | Fixed | 0.4.0 |
| [Tests that left their trigger to chance](bugs/tests/bug-tests-that-left-their-trigger-to-chance.md) | Fixed | 0.4.0, 0.4.1 |
| [The checker copied a node that was still running](bugs/tests/bug-the-checker-copied-a-running-node.md) | Fixed | 0.4.0, 0.4.1 |
| [Bug: a test's MySQL met its own lock](bugs/tests/bug-a-test-mysql-met-its-own-lock.md) | Fixed | 0.4.1 |
| [A test truncated faster than it verified](bugs/tests/bug-a-test-truncated-faster-than-it-verified.md) | Fixed | 0.4.1 |
| [A test wanted progress from one sound voter](bugs/tests/bug-a-test-wanted-progress-from-one-sound-voter.md) | Fixed | 0.4.1 |
| [Tests raced with a proxy and a browser](bugs/tests/bug-tests-raced-with-a-proxy.md) | Fixed | 0.4.1 |
| [The judge held an early barrier to the archive](bugs/tests/bug-the-judge-held-an-early-barrier-to-the-archive.md) | Fixed | 0.4.1 |
| [The judges' last excuses](bugs/tests/the-judges-last-excuses.md) | Fixed | 0.4.1 |
| [A test's bucket had arrived before its peer was paused](bugs/tests/bug-a-shelf-had-arrived-before-its-peer-was-paused.md) | Fixed | 0.5.0 |
| [A test stalled the copy that its own DDL waited for](bugs/tests/bug-a-test-stalled-the-copy-that-its-ddl-waited-for.md) | Fixed | 0.5.0 |
| [A test wrote faster than a busy machine could ingest](bugs/tests/bug-a-test-wrote-faster-than-it-could-verify.md) | Fixed | 0.5.0 |
| [Stages of CI passed without running](bugs/tests/bug-stages-passed-without-running.md) | Fixed | 0.5.0 |
| [A node that the harness had killed went on writing](bugs/tests/bug-a-killed-node-went-on-writing.md) | Fixed | 0.5.1 |
| [Tests that changed with the fixes of 0.5.1](bugs/tests/bug-tests-that-changed-with-the-fixes-of-0-5-1.md) | Fixed | 0.5.1 |
| [The simulation's judges excused too much, and three times too little](bugs/tests/bug-the-simulations-excuses-were-too-wide.md) | Fixed | 0.5.1 |
| [What the testers of the second pass found, and the tests that changed](bugs/tests/the-second-pass-of-0-5-1.md) | Fixed | 0.5.1 |
| [A removed voter raced its kill](bugs/tests/bug-a-removed-voter-raced-its-kill.md) | Fixed | 0.5.1 |
| [Changed tests and judges of 0.5.1, read by a second model](bugs/tests/changed-tests-read-by-a-second-model.md) | Fixed | |
| [The test of the order of openings raced the dating of an op](bugs/tests/bug-the-order-of-openings-raced-the-dating-of-an-op.md) | Fixed | |
| [The frozen zone had no tablets](bugs/tests/bug-the-frozen-zone-had-no-tablets.md) | Fixed | |
| [The judge nearly ran out of time](bugs/tests/bug-the-judge-nearly-ran-out-of-time.md) | Fixed | |

### Reviews of a release: bugs

| Entry | State | Release |
| --- | --- | --- |
| [What became of the known bugs of 0.4.0](bugs/reviews/known-bugs-of-0-4-0.md) | See the entry | |
| [Known bugs of 0.5.0](bugs/reviews/known-bugs-of-0-5-0.md) | See the entry | |
| [Promises of bucketsync 0.5.0](bugs/reviews/promises-of-0-5-0.md) | See the entry | |
| [What came of the testers' leads on several sources and bulk jobs](bugs/reviews/leads-on-sources-and-bulk-jobs.md) | See the entry | |
| [The leads on queries that the testers of 0.5.0 left](bugs/reviews/leads-on-queries-of-0-5-0.md) | See the entry | |
| [Where 0.5.0's messages, pages and manual misled a new team](bugs/reviews/where-0-5-0-misled-a-new-team.md) | See the entry | |
| [Leads on upgrades](bugs/reviews/leads-on-upgrades.md) | See the entry | |
