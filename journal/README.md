# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its
day. [The manual](../docs/README.md) describes today's.

## Reading the source

| Entry | Status |
| --- | --- |
| [Reading the slot](reading-the-slot.md) | Current |
| [Silence on the stream](silence-on-the-stream.md) | Current |
| [One login for every Postgres connection, under a pinned search path](connecting-as-psql-does.md) | Current |
| [Copying with SELECT](copying-with-select.md) | Current |
| [Copying without a slot](copying-without-a-slot.md) | Waiting for no open transaction replaced by [writes-that-are-open-during-ddl](writes-that-are-open-during-ddl.md) |
| [One way to reconcile](one-way-to-reconcile.md) | Current |
| [Ingest as events in and actions out](ingest-without-io.md) | Current |
| [Ingest in parts that own their state](ingest-in-parts.md) | Current |
| [Never undo a log entry](roll-forward-only.md) | Current |
| [The row index](the-row-index.md) | Storage replaced by [an-index-made-for-the-job](an-index-made-for-the-job.md) |
| [A row index made for the job](an-index-made-for-the-job.md) | Current |
| [Verifying every node at one checkpoint, while writes go on](verify-while-serving.md) | Current |
| [If `validate` passes, the node becomes ready](what-validate-promises.md) | Current |
| [A copy across snapshots](a-copy-across-snapshots.md) | Current |
| [The stream behind a copy](the-stream-behind-a-copy.md) | Current |
| [A cheaper leader](a-cheaper-leader.md) | Continued in the next three |
| [A leader's long tail](a-leaders-long-tail.md) | Current |
| [The row index in memory](the-row-index-in-memory.md) | Current |
| [Full packets at the rated load](full-packets-at-the-rated-load.md) | Current |
| [A restart point without the function](a-restart-point-without-the-function.md) | Current |
| [A copy's notes on disk](a-copys-notes-on-disk.md) | Current |
| [Busy records in a large index](busy-records-in-a-large-index.md) | Current |
| [Spooling open transactions](spooling-open-transactions.md) | Current |
| [What limits a copy](what-limits-a-copy.md) | Current |
| [The source boundary](the-source-boundary.md) | Current |
| [Comparing a table in key order](comparing-in-key-order.md) | Current |
| [MongoDB: whole transactions, with or without post-images](mongodb-transactions-and-lookups.md) | Current |
| [MySQL: cascades that the binlog leaves out](mysql-cascades.md) | Current |
| [MySQL: the connection and the values](mysql-connections.md) | Current |
| [MySQL: following a database that we cannot write, and that names no columns](mysql-without-writing.md) | Current |
| [The row index by the page, and in segments](the-row-index-by-the-page.md) | Current |
| [Converting older state in one place](older-state-in-one-place.md) | Current |
| [Reading ahead of a commit](reading-ahead-of-a-commit.md) | Current |
| [A source's state, apart from the cluster's](a-sources-state-apart-from-the-clusters.md) | Current |
| [A restore that a failover hides has no fix at a fair price](a-restore-that-a-failover-hides.md) | Current |
| [Removing deleted rows at the commit](removing-rows-at-the-commit.md) | Current |
| [Several sources in one log](several-sources-in-one-log.md) | Current |
| [Letting a table fall behind during a bulk job](deferring-bulk-changes.md) | Current |
| [Lookups whose answer is known](lookups-that-are-known.md) | Current |

## Schema changes

| Entry | Status |
| --- | --- |
| [No commit before the DDL that preceded it](ddl-that-streams-nothing.md) | The comparison of descriptions replaced by [proving-ddl-harmless](proving-ddl-harmless.md) |
| [Prove a migration harmless, or copy](proving-ddl-harmless.md) | Its rules for open writes and partitions replaced by [writes-that-are-open-during-ddl](writes-that-are-open-during-ddl.md) and [a-witness-for-partitions](a-witness-for-partitions.md) |
| [Tables that join and leave unseen](tables-that-pass-unseen.md) | Current |
| [Two faults that 96 seeds did not reach](names-that-outlive-their-column.md) | Current |
| [Columns that decide nothing](columns-that-decide-nothing.md) | Current |
| [Dropped, or swapped and renamed](dropped-or-renamed.md) | Current |
| [Writes that are open during DDL](writes-that-are-open-during-ddl.md) | Current |
| [What the catalog cannot prove of a partition](a-witness-for-partitions.md) | Current |
| [Counting the catalog's dead rows](counting-dead-catalog-rows.md) | Current |
| [Values that name objects](values-that-name-objects.md) | Current |
| [Beside a mask, `*` is pinned](pinning-the-star.md) | Current |
| [Serve held tablets the last checkpoint before the hold](serving-held-tablets.md) | Replaced by [held-tablets-wait](held-tablets-wait.md) |
| [A held tablet gets an exact checkpoint, or waits](held-tablets-wait.md) | Current |
| [Follow renames by identity](following-renames.md) | Current |
| [Holds for one tenant](holds-for-one-tenant.md) | Current |

## Sync configs and deploys

| Entry | Status |
| --- | --- |
| [One plan for both rule languages](one-plan-for-rules.md) | Current |
| [Bounding the rules compiler](bounding-the-compiler.md) | Current |
| [When SQL and the peer disagree](sql-or-the-peer.md) | One reading for all editions replaced by [three-dialects](three-dialects.md) |
| [Three dialects, and a warning for the rest](three-dialects.md) | Current |
| [What identifies a definition](fingerprints-of-definitions.md) | New buckets for every edit replaced by [keeping-buckets-through-an-edit](keeping-buckets-through-an-edit.md) |
| [Keeping buckets through an edit](keeping-buckets-through-an-edit.md) | Current |
| [A deploy may not trade a table for a typing mistake](a-misspelt-table.md) | Current |
| [A way back from a deploy](a-way-back-from-a-deploy.md) | Current |
| [Who gains from a deploy](who-gains-from-a-deploy.md) | Current |
| [Generating the client schema](generating-the-client-schema.md) | Current |
| [Trees and denials are routes within a route](trees-and-denials.md) | Current |
| [A denial by id is kept at ingest, and a subscription fails alone](denials-at-ingest.md) | Current |
| [A user with two roles saw fewer columns than with one](two-roles-give-less-than-one.md) | Current |
| [Checking a config without a node](checking-a-config-without-a-node.md) | Current |
| [Time in the rules](time-in-rules.md) | Current |
| [Operators follow their columns' types](operators-follow-types.md) | Replaced by [one-closed-table-of-types](one-closed-table-of-types.md) |
| [Joins to parents and shares are kept at ingest](joins-at-ingest.md) | Current |
| [Nodes end the grants that ingest has filed](deadlines.md) | Current |
| [More forms are joined](more-joins.md) | Current |
| [A row that can only leave keeps no draft](rows-that-can-only-leave.md) | Current |
| [Documents in sync rules, and what an absent field may decide](documents-and-absent-fields.md) | Current |
| [NULL as the source means it](null-as-the-source-means-it.md) | Current |
| [One closed table chooses each operator, and refuses the rest](one-closed-table-of-types.md) | Current |
| [The first rows and the totals of each group are kept at ingest](groups-at-ingest.md) | Current |
| [A table with a key and no `id` gets ids of its key, and queries can round](ids-of-keys-and-functions-for-tiles.md) | Current |
| [Selected values follow the source](selected-values-follow-the-source.md) | Current |
| [Tags and shards in the compiler](tags-and-shards-in-the-compiler.md) | Current |
| [The last rare forms](the-last-rare-forms.md) | Current |
| [A JSON member meets a claim as text](a-member-meets-a-claim-as-text.md) | Current |
| [Claims as apps write them](claims-as-apps-write-them.md) | Current |
| [The listed differences from the source](the-listed-differences.md) | Current |

## The store and compaction

| Entry | Status |
| --- | --- |
| [A layout made for bucket logs, or a general LSM library](bucket-store-layout.md) | Replaced by [a-store-for-cloud-disks](a-store-for-cloud-disks.md) |
| [Freeing the disk in lanes](lanes-and-passes.md) | Replaced by [a-store-for-cloud-disks](a-store-for-cloud-disks.md) |
| [A store for cloud disks](a-store-for-cloud-disks.md) | Current, as amended by [a-dictionary-that-forgets](a-dictionary-that-forgets.md) and [groups-from-sessions](groups-from-sessions.md) |
| [Groups from sessions](groups-from-sessions.md) | Current |
| [Leave garbage out when reading, not only when compacting](strip-at-read-time.md) | Current |
| [Keep a slow reader's rows by pinning its buckets](pins-not-snapshots.md) | Current |
| [Make the download fit the count](an-exact-count.md) | Current |
| [Progress in a catch-up, and the id of a CLEAR](progress-in-a-catch-up.md) | Current |
| [A download that outlived its checkpoint](a-download-that-outlived-its-checkpoint.md) | Current |
| [Erasing a row from every disk](erasure.md) | The meaning of Done replaced by [an-erasure-that-can-be-believed](an-erasure-that-can-be-believed.md) |
| [An erasure that can be believed](an-erasure-that-can-be-believed.md) | Current |
| [A dictionary that forgets](a-dictionary-that-forgets.md) | Current |
| [What a change costs the store](what-a-change-costs-the-store.md) | Current |
| [Indexes by the page](indexes-by-the-page.md) | Current |
| [Merging in segments](merging-in-segments.md) | Current |
| [Packing a row once, on the leader](packing-on-the-leader.md) | Current |
| [Touched sets](touched-sets.md) | Current |
| [Tenants and their moves](tenants-and-their-moves.md) | Current |
| [One shard's trouble](one-shards-trouble.md) | Current |
| [One way to connect](one-way-to-connect.md) | Current |
| [One gate for the disk](one-gate-for-the-disk.md) | Current |
| [What a bulk job's own readers wait for](what-a-bulk-jobs-readers-wait-for.md) | Current |
| [The row index in key order](the-row-index-in-key-order.md) | Current |
| [Verifying by sums](verifying-by-sums.md) | Current |

## The cluster

| Entry | Status |
| --- | --- |
| [Every node applies every write](every-node-applies-every-write.md) | Current |
| [Raft decides what is committed, and nothing else](raft-only-commits.md) | Current |
| [Formats of our own, on disk and between nodes](formats-of-our-own.md) | Current |
| [Writing a first copy less often](writing-a-first-copy-less-often.md) | Current |
| [Feeding replicas in batches](feeding-in-batches.md) | Current |
| [A log sized by the data, and cheap on a replica](a-cheap-log.md) | Current |
| [A restarted voter must be admitted](admitting-a-restarted-voter.md) | The cold start replaced by [a-majority-and-a-witness](a-majority-and-a-witness.md) |
| [A majority and a witness start the cluster](a-majority-and-a-witness.md) | Current |
| [Postgres keeps a second cluster out](a-second-cluster.md) | Current |
| [What Postgres remembers for us](a-record-in-postgres.md) | Current |
| [What the record may say, and who waits for it](what-the-record-may-say.md) | Current |
| [Which node is this?](names-and-the-roster.md) | Current |
| [Copying a node as files, and resuming](copying-files.md) | The choice of source replaced by [copies-in-a-tree](copies-in-a-tree.md) |
| [New replicas pass a copy on](copies-in-a-tree.md) | Current |
| [Telling a late peer from a dead one](late-or-dead.md) | Current |
| [Staleness is measured without comparing clocks](staleness.md) | Current |
| [How a node stops: by a drain, or all at once](stopping-a-node.md) | Current |
| [A planned restart that costs no tablet its retry wait](restarts-without-a-retry-wait.md) | Current |
| [A backlog behind the log](a-backlog-behind-the-log.md) | Current |
| [One failure detector, and peers that are too old](one-failure-detector.md) | Current |
| [Serving without a majority](serving-without-a-majority.md) | Current |
| [The tablet says which history it is from](the-tablet-says-which-history-it-is-from.md) | Current |
| [An archive in object storage](an-archive-in-object-storage.md) | Current |
| [Serving before the copy arrives](serving-before-the-copy-arrives.md) | Current |
| [Zones and regions](zones-and-regions.md) | Current |
| [A standby region without an archive](a-standby-region-without-an-archive.md) | Current |
| [The time to serve after a restore still grows with the data](time-to-serve-after-a-restore.md) | Current |
| [Who uploads the image](who-uploads-the-image.md) | Current |
| [A takeover in ten round trips](a-takeover-in-ten-round-trips.md) | Current |
| [Restoring the archive when the source keeps no record](archive-without-a-record.md) | Current |
| [Starting only on evidence](starting-only-on-evidence.md) | Current |
| [One gate between releases](one-gate-between-releases.md) | Current |
| [The archive's pause after a reboot](the-archives-pause-after-a-reboot.md) | Current |

## Load and memory

| Entry | Status |
| --- | --- |
| [Live updates before downloads](live-before-downloads.md) | The order of work replaced by [past-capacity](past-capacity.md) |
| [When a node is late](when-a-node-is-late.md) | Referrals and pacing replaced by [past-capacity](past-capacity.md) |
| [Past capacity](past-capacity.md) | Current, but its rules for referrals and holds are replaced by [evening-out-unequal-nodes](evening-out-unequal-nodes.md) |
| [Evening out unequal nodes](evening-out-unequal-nodes.md) | Current |
| [Where a herd's commits wait, and who waits beside a crowd](where-a-herds-commits-wait.md) | Current |
| [One memory budget, and fair shares](one-budget.md) | Current |
| [Lookups that change op by op](shared-lookups.md) | Current |
| [Huge pages are off](memory-and-huge-pages.md) | The allocator replaced by [a-tablets-memory](a-tablets-memory.md) |
| [The store's share of a replica's memory](the-stores-memory.md) | Current |
| [A tablet's memory](a-tablets-memory.md) | Continued in [a-tablet-in-a-wave](a-tablet-in-a-wave.md) |
| [Taking the socket from the HTTP library](taking-the-socket-over.md) | Current |
| [What a served row costs](what-a-row-costs.md) | Current |
| [A tablet's CPU: four tries that gained little](a-tablets-cpu.md) | Continued in [a-tablet-in-a-wave](a-tablet-in-a-wave.md) |
| [A tablet in a wave](a-tablet-in-a-wave.md) | Current |
| [The wave on two cores](the-wave-on-two-cores.md) | Current |
| [Live updates in batches](live-updates-in-batches.md) | Current |
| [Passages: lines that a crowd shares](passages.md) | Current |
| [Profile-guided builds](profile-guided-builds.md) | Current |
| [Laps, and fewer thread switches](laps-and-thread-switches.md) | Current |
| [Crowds in which each tablet has its own subset](crowds-with-their-own-subsets.md) | Current |
| [Laps are spaced only on a busy node](laps-only-when-busy.md) | Current |
| [Always caching busy records](always-caching-busy-records.md) | Current |
| [Delays that follow the load](delays-that-follow-the-load.md) | Replaced by the next |
| [One wait for a commit](one-wait-for-a-commit.md) | Current |
| [The wave, beside 0.4.1](the-wave-beside-0-4-1.md) | Current |
| [What a live update still costs](what-a-live-update-still-costs.md) | Current |

## The wire and the device

| Entry | Status |
| --- | --- |
| [A deflate encoder of our own](a-deflate-of-our-own.md) | Current |
| [One zstd frame, from pieces that are compressed once](one-zstd-frame.md) | Current |
| [Long, sorted lines for the device](lines-for-the-device.md) | The cutting of lines replaced by [long-lines-that-tablets-share](long-lines-that-tablets-share.md) and [fragments-for-slow-links](fragments-for-slow-links.md) |
| [Long lines that tablets share](long-lines-that-tablets-share.md) | Current |
| [No timeout depends on a line's length](fragments-for-slow-links.md) | Current |
| [Bytes and round trips on a mobile link](bytes-on-a-mobile-link.md) | Current |
| [TLS tickets that any node takes](tickets-for-any-node.md) | Current |
| [Behind real proxies](behind-real-proxies.md) | Current |
| [A finished database](a-finished-database.md) | The download replaced by [snapshots-in-parts](snapshots-in-parts.md) |
| [Snapshots in parts, and packed](snapshots-in-parts.md) | Current |
| [Write checkpoints that nobody recorded](write-checkpoints-that-nobody-recorded.md) | Current |
| [An example that gets copied](an-example-that-gets-copied.md) | Current |
| [An upload path to copy](an-upload-path-to-copy.md) | Current |
| [Back to rustls's records](back-to-rustls-records.md) | Current |
| [Long values, compressed once](long-values-compressed-once.md) | Current |
| [A package for uploads](a-package-for-uploads.md) | Current |
| [Deflate with vectors, and cheaper rows](deflate-with-vectors.md) | Current |
| [Tables for a token's key, built and removed](tables-for-a-tokens-key.md) | Removed |
| [A tablet's reads, and deflate with AVX2](a-tablets-reads-and-avx2.md) | Current |

## Operating it

| Entry | Status |
| --- | --- |
| [Why tokens are checked without a JWT library](no-jwt-library.md) | Current |
| [Keys that fail quietly](keys-that-fail-quietly.md) | Current |
| [What a reload changes, and who may ask](reloading-secrets.md) | Current |
| [An unknown key in `service.yaml` is a notice, unless it guards access](unknown-keys.md) | Current |
| [What `explain` may claim](what-explain-may-claim.md) | Current |
| [Rows that nearly grant a bucket](rows-that-nearly-grant.md) | Current |
| [A line for each stream that ends](a-line-for-each-stream.md) | Current |
| [A static program, and its image](a-static-program-and-its-image.md) | Current |
| [Testing a Helm chart with no container runtime](a-chart-without-a-cluster.md) | Current |
| [Where the list of devices and the revocations live](devices-and-revocations.md) | Current |
| [Revoking several devices at once](revoking-several-devices-at-once.md) | Current |
| [Ephemeral replicas](ephemeral-replicas.md) | Current |
| [Cutting a silent node's streams](cutting-a-silent-nodes-streams.md) | Current |

## Tests

| Entry | Status |
| --- | --- |
| [Judging tablets without trusting the server](judging-tablets.md) | Current |
| [Checking histories](checking-histories.md) | Current |
| [Two or three faults at once](faults-together.md) | Current |
| [Faults that the random drill missed](faults-in-the-store.md) | Current |
| [One disk trait, and what torn writes found](one-disk-trait.md) | Current |
| [A runtime for each simulated node](simulating-the-cluster.md) | Its gaps and failing seeds are settled in [three-seeds-and-two-gaps](three-seeds-and-two-gaps.md) |
| [Three seeds, and two gaps at a cold start](three-seeds-and-two-gaps.md) | Current |
| [Model-checking the code that decides](checking-the-recovery-model.md) | Current |
| [Random migrations](random-migrations.md) | Current |
| [Testing with the stock SDKs](testing-with-stock-sdks.md) | Current |
| [Fills, the backlog and zones under an independent test](fills-under-an-independent-test.md) | Current |
| [Disasters in the simulation and the checker](simulating-disasters.md) | Current |
| [Which tests of disasters could fail](tests-of-disasters-that-could-not-fail.md) | Current |
| [The promises of 0.4.0, and how each was checked](promises-of-0-4-0.md) | Current |
| [Installs and upgrades, checked for 0.5.0](installs-and-upgrades-checked-for-0-5.md) | Current |
| [The promises of 0.5, checked on the new queries and the other sources](promises-checked-for-0-5-queries-and-other-sources.md) | Current |
| [The promises of 0.5.0, checked on Postgres and shards](promises-checked-for-0-5-postgres-and-shards.md) | Current |
| [Second readings of changed tests](second-readings.md) | Current |
| [One simulation of the cluster and ingest](one-simulation-of-the-cluster-and-ingest.md) | Current |
| [Several sources in the simulation and the checker](several-sources-in-the-simulation.md) | Current |
| [Comparing drawn queries with the real sources](comparing-with-the-real-sources.md) | Current |

## Words

| Entry | Status |
| --- | --- |
| [One meaning to a word, and a manual by task](one-meaning-to-a-word.md) | Current |
| [Circles of imports that came back](circles-of-imports-that-came-back.md) | Current |
| [The product's lines in 0.5.0](the-lines-of-0-5-0.md) | Current |
| [One meaning for each word](one-meaning-for-each-word.md) | Current |

## Measurements

| Entry | Status |
| --- | --- |
| [Writing 100,000 changes a second to one Postgres](load-generator.md) | Current |
| [The baseline: classic compaction](baseline.md) | Current |
| [One node against PowerSync Service](against-the-peer.md) | Current |
| [Every load against two releases](every-load-against-two-releases.md) | Current |
| [Every run of that comparison](every-load-every-run.md) | Current |
| [What compaction costs, and what it does not](what-compaction-costs.md) | Current |
| [Looking for the worst shape](odd-shapes.md) | Figures of ad2855b |
| [What the full fleet showed](the-fleet-at-full-size.md) | Figures of ad2855b |
| [Figures of earlier releases](figures-of-earlier-releases.md) | Figures of ad2855b and 5e751ae |
| [One node's share of the wave](one-nodes-share.md) | Current |
| [The wave on the fleet, asked again](the-wave-asked-again.md) | Current |
| [The grown load](the-grown-load.md) | Current |
| [Every load against release 0.3](every-load-against-0-3.md) | Current |
| [Release 0.4 against three others](release-0-4-against-three-others.md) | Current |
| [What the fixes of 0.4.1 cost](what-the-fixes-of-0-4-1-cost.md) | Current |
| [The fleet of 0.4.0](the-fleet-of-0-4-0.md) | Current |
| [Where the time goes](where-the-time-goes.md) | Current |
| [The fleet of 0.5.0](the-fleet-of-0-5-0.md) | Current |
| [What joins and midnights still cost](what-joins-still-cost.md) | Current |
| [A lost zone and a capped disk in the benchmark](a-lost-zone-and-a-capped-disk-in-the-benchmark.md) | Current |

## Bugs

One entry for each: who found it, how it showed, its cause, the fix with its cost, and its test. Those still open are among the
[known issues](../docs/known-issues.md).

- [`bucketsync test` read `numeric` and `uuid` columns as text](bug-a-test-file-read-numeric-as-text.md)
- [A clone dropped production's slot, and a failed `teardown` stopped replication](bug-a-clone-drops-productions-slot.md)
- [A cluster gave itself away](bug-a-cluster-gives-itself-away.md)
- [A copy from a hung disk never ended](bug-a-copy-from-a-hung-disk.md)
- [A denial missed across shards of two types](bug-a-denial-missed-across-shards-of-two-types.md)
- [Tenants were served by homes that were in doubt](bug-tenants-were-served-by-homes-that-were-in-doubt.md)
- [New tenants starved `verify` and a restore](bug-new-tenants-starved-verify-and-a-restore.md)
- [An adopted database still counted as refused](bug-an-adopted-database-still-counted-as-refused.md)
- [Two shortcuts for shards went too far](bug-two-shortcuts-for-shards-went-too-far.md)
- [A shard that was being copied counted as caught up with `homes`](bug-a-shard-in-repair-counted-as-caught-up-with-homes.md)
- [A deploy left the wrong query on top](bug-a-deploy-left-the-wrong-query-on-top.md)
- [A deploy that came while Postgres was away was never refused](bug-a-deploy-with-no-source-is-unchecked.md)
- [A deposed leader's op ids were used twice](bug-a-deposed-leaders-ids.md)
- [A stopping node waited for a whole merge](bug-a-drain-waited-for-a-merge.md)
- [A stale dump was taken for a `pg_upgrade`](bug-a-dump-passes-for-an-upgrade.md)
- [One failed read left a standby region waiting for the old voters](bug-a-failed-restore-stranded-a-standby-region.md)
- [`status` said Healthy while every flush failed](bug-a-failing-store-was-healthy.md)
- [A node whose disk was over half full could not catch up](bug-a-half-full-disk.md)
- [Three faults where a hold meets a lost history](bug-a-hold-beside-a-lost-history.md)
- [A hung disk passed for a lost majority](bug-a-hung-disk-passed-for-a-lost-majority.md)
- [One commit to a joined table made every tablet download everything after a restore](bug-a-joined-commit-spoilt-the-replays-proof.md)
- [A replica that was late for two seconds lost its place in every log](bug-a-late-replica-lost-its-entries.md)
- [A list of hosts was taken for one address](bug-a-list-of-hosts-was-one-address.md)
- [After a reboot, a tablet that had missed a deploy needed Postgres](bug-a-missed-deploy-passes-for-lost-history.md)
- [A new session missed the end of a hold](bug-a-new-session-missed-the-end-of-a-hold.md)
- [A read barrier gave up on voters that were only late](bug-a-read-gave-up-on-late-voters.md)
- [A reboot activated a deploy before its migration](bug-a-reboot-activates-a-waiting-deploy.md)
- [A reboot of both sides makes every tablet download everything](bug-a-reboot-renames-every-bucket.md)
- [A cut download lacked a row for good, when DDL turned a replay into a copy](bug-a-replay-that-became-a-copy.md)
- [A reset on staging replaced production's archive](bug-a-reset-took-a-live-archive.md)
- [A restart deployed an old file](bug-a-restart-deploys-an-old-file.md)
- [A restart put off the purge, the scrub and the log's expiry](bug-a-restart-put-off-purge-and-scrub.md)
- [A restore of both sides: checkpoints went back, and a deploy is undone](bug-a-restore-of-both-sides.md)
- [The record of an earlier cluster stopped the present one](bug-a-restored-record-of-an-earlier-cluster.md)
- [Rows that a savepoint took back were published](bug-a-rolled-back-savepoint-is-published.md)
- [A second rollback went two configs back](bug-a-second-rollback-goes-further-back.md)
- [A definition that an upgrade had suspended was served from its fallback](bug-a-suspended-definition-was-served.md)
- [A wildcard matched the default database](bug-a-wildcard-matched-the-default-database.md)
- [`--against-rls` passed leaks](bug-against-rls-passed-leaks.md)
- [An absent field of a grant lifted a denial](bug-an-absent-field-of-a-grant-lifted-a-denial.md)
- [An absent field failed a node's test unannounced](bug-an-absent-field-failed-a-nodes-test-unannounced.md)
- [A denial missed a claim of another type](bug-a-denial-missed-a-claim-of-another-type.md)
- [An archive that was not mounted yet cost the fleet every bucket](bug-an-empty-archive-started-a-new-cluster.md)
- [An event trigger kept a cluster from starting](bug-an-event-trigger-stops-the-first-start.md)
- [A leader of release 0.3 sent a column that a pin left out](bug-an-old-leader-unpins-the-star.md)
- [A deploy that was undone still changed what came next](bug-an-undone-deploy-leaves-traces.md)
- [After an upgrade, a file that went back to the earlier config was ignored](bug-an-upgrade-forgets-which-file-was-deployed.md)
- [An upgrade skipped the lookups on MongoDB](bug-an-upgrade-skipped-lookups-on-mongodb.md)
- [A leader that crashed in mid-upgrade could stop the whole cluster](bug-an-upgrade-stopped-the-cluster.md)
- [An upgrade unmatched a claim of 9999](bug-an-upgrade-unmatched-a-claim-of-9999.md)
- [In a rolling upgrade, each bookmark that met an old node cost an era](bug-bookmarks-spend-eras-in-an-upgrade.md)
- [A checkpoint shows a later commit without an earlier migration](bug-checkpoint-without-a-migration.md)
- [Collations were all read as one, and denials followed none](bug-collations-were-all-read-as-one.md)
- [Collations still lifted denials](bug-collations-still-lifted-denials.md)
- [`lower` changed letters that the collation C leaves alone](bug-lower-under-collation-c.md)
- [Keys and denials still changed those letters](bug-keys-under-collation-c.md)
- [New seeds found more mixes of types](bug-more-mixes-of-types.md)
- [Selected values misread MySQL's types](bug-selected-values-misread-mysqls-types.md)
- [A claim's letters changed case under the collation C](bug-claims-changed-case-under-collation-c.md)
- [Wide integers stayed exact beside a float](bug-wide-integers-were-exact-beside-a-float.md)
- [`->` against plain text opened a filter](bug-an-arrow-in-json-opened-a-filter.md)
- [A new collation left stored rows with the old meaning](bug-a-new-collation-left-rows-stale.md)
- [A denial lapsed during the upgrade](bug-a-denial-lapsed-in-the-upgrade.md)
- [Conditions passed rows that Postgres would not](bug-comparisons-unlike-postgres.md)
- [A concurrent detach brought its rows back](bug-concurrent-detach.md)
- [Checks of a config that could not fail](bug-config-checks-that-could-not-fail.md)
- [Copies spread one flipped bit to every node](bug-copies-spread-damage.md)
- [Distinct `cp932` keys became one](bug-cp932-keys-became-one.md)
- [Dates subtracted as years](bug-dates-subtracted-as-years.md)
- [Half of a transaction, while DDL waited for a standby](bug-ddl-awaiting-a-standby.md)
- [Denials missed values that the source calls equal](bug-denials-missed-equal-values.md)
- [A write during a concurrent detach kept Postgres crashing](bug-detach-crash-loop.md)
- [Tablets download again after a loss that did not touch them](bug-downloads-after-a-loss-that-touched-nothing.md)
- [The dry run says that nobody gains anything, and someone does](bug-dry-run-misses-access.md)
- [A change of edition reaches tablets in two steps](bug-edition-switch-in-two-steps.md)
- [An emptied voter whose name was late served as a ready read replica](bug-emptied-voter-stays-replica.md)
- [A start on empty disks took a held table's rows off every tablet](bug-empty-disks-forget-a-hold.md)
- [`erase` said Done while a replica held the row](bug-erase-forgot-a-replica.md)
- [`erase` missed the files of unfinished writes in a folder](bug-erase-missed-unfinished-archive-files.md)
- [`erase --ids-from` said Done and kept the ids](bug-erase-misses-listed-ids.md)
- [`erase` left an id in a bucket's name](bug-erase-left-an-id-in-a-buckets-name.md)
- [`erase` passed over parts of the archive](bug-erase-passed-over-parts-of-the-archive.md)
- [An erasure made a running download start over](bug-erase-restarts-a-download.md)
- [The browser example merged two entries into one wrong row](bug-example-merges-entries.md)
- [A node with a damaged row index could exit without marking its data](bug-exit-before-damage-is-marked.md)
- [`explain` awaited a share with no holder](bug-explain-awaited-a-share-with-no-holder.md)
- [Explain answered another question than the one asked](bug-explain-form.md)
- [A failover took back published commits](bug-failover-takes-commits-back.md)
- [A double in a request was read one unit off](bug-float-parameter.md)
- [The upgrade held streams whose queries were exact](bug-harmless-configs-held.md)
- [`status` said Healthy while a user was locked out](bug-healthy-while-locked-out.md)
- [One held definition blocked every revocation for its readers](bug-hold-blocks-revocation.md)
- [Held tablets were served states that no commit had](bug-holds-served-states-that-no-commit-had.md)
- [A deploy lost count of identical rows, and a later delete removed a row that was still there](bug-identical-rows-miscounted-after-tidying.md)
- [A deploy during an upgrade left a voter of 0.3 serving nobody](bug-join-deployed-while-an-old-voter-is-away.md)
- [A voter that could not read Postgres kept the lead](bug-leader-without-postgres.md)
- [A shared lookup was bounded by its number of results, and not their size](bug-lookup-outgrows-budget.md)
- [A lost leader's sessions froze the application, and could keep its successor out](bug-lost-nodes-sessions.md)
- [A lost slot took the trace of a passing filter with it](bug-lost-slot-loses-dead-entries.md)
- [A tablet within the limit on buckets could never reconnect](bug-many-buckets-cannot-reconnect.md)
- [A mask comes off when its column's table moves](bug-mask-comes-off.md)
- [A mask forgot a copy of its table](bug-a-mask-forgot-a-copy-of-its-table.md)
- [A mask is followed in only one partition of a table](bug-mask-follows-one-partition.md)
- [One migration over many tables stopped every tablet for good](bug-migration-of-many-tables-stops-the-cluster.md)
- [A migration brings about what a deploy would refuse](bug-migration-opens-filter.md)
- [MongoDB's binary ids and references became one](bug-mongodb-binaries-became-one.md)
- [Binaries of two subtypes were one key](bug-binary-subtypes-were-one-key.md)
- [One `uuid_blob` hid every binary's subtype](bug-one-made-blob-hid-every-subtype.md)
- [MySQL's bits, wide numbers, zero dates and empty sets were misread](bug-mysql-values-were-misread.md)
- [Buckets' names showed hidden values](bug-names-showed-hidden-values.md)
- [A plain bucket named what its sealed twin hid](bug-a-plain-twin-named-a-masked-value.md)
- [A column that was left out named another table's bucket](bug-a-left-out-column-named-another-bucket.md)
- [Names in service showed a column that only other users are sent](bug-names-in-service-showed-what-only-others-are-sent.md)
- [Sealing took a user past her limit of buckets](bug-sealing-doubled-a-users-buckets.md)
- [Names were sealed while a voter of 0.4.0 was booting](bug-names-were-sealed-in-mid-upgrade.md)
- [Lost disks followed the old primary](bug-lost-disks-followed-the-old-primary.md)
- [Two fixes for MySQL stalled everyone](bug-two-mysql-fixes-stalled-everyone.md)
- [Returning tablets waited for a read-only MySQL](bug-returning-tablets-waited-for-a-read-only-mysql.md)
- [A followed column was replaced under its new name](bug-a-followed-column-was-replaced.md)
- [A restored MongoDB asked for no deploy](bug-a-restored-mongodb-asked-for-no-deploy.md)
- [A silent first host blocked every cold start](bug-a-silent-first-host-blocked-cold-starts.md)
- [A restored node's file undid a rollback](bug-a-restored-file-undid-a-rollback.md)
- [What masks, roles and clocks cannot do](what-masks-and-roles-cannot-do.md)
- [Limits on `numeric` and `money` passed rows](bug-numerics-passed-limits.md)
- [Old minor releases of Postgres passed `validate`, and then lost deletes or never started](bug-old-minor-releases.md)
- [One row took every leader past its memory, or stalled it](bug-one-row-stops-the-cluster.md)
- [One voter's wrong slot prefix stopped the cluster](bug-one-voter-with-another-prefix.md)
- [A client that checks the order of op ids never synced](bug-op-ids-did-not-rise.md)
- [A row that two streams give flipped between their columns](bug-overlapping-streams.md)
- [A table that was only named like a parent lost users their rows](bug-parent-key-that-repeats.md)
- [A partition's query took its rows from the parent's](bug-parent-query-loses-partition.md)
- [Priority 0 waited for pending uploads on an open stream](bug-priority-0-waited-for-uploads.md)
- [A priority's completion was skipped when its round was given up](bug-priority-never-completed.md)
- [Queries that gave out more than they say](bug-queries-that-give-out-more.md)
- [A node that could verify no token said that it was ready](bug-ready-without-keys.md)
- [A row could never be fetched by a key whose type was in a closed schema](bug-refetch-by-key.md)
- [A stream that a user did not have decided which copy of a row she saw](bug-repeated-query-takes-last-place.md)
- [Read replicas stayed with a feeder whose disk hung](bug-replicas-stay-with-a-hung-feeder.md)
- [A row with a JSON map of its members' roles was left out](bug-role-map-over-the-limit.md)
- [Roles that swapped names and swapped back left a wrong name for good](bug-roles-swap-names.md)
- [A row filter on a denial's table lifted the denial](bug-row-filter-lifts-a-denial.md)
- [A copy that read what it had not described](bug-rows-copied-twice.md)
- [Clients within the limits used up a node's open files](bug-runs-out-of-files.md)
- [A secret's name became the secret, and a key went to the log](bug-secrets-name-becomes-the-secret.md)
- [Bug: shared updates hid resets](bug-shared-updates-hid-resets.md)
- [No slot could be made beside jobs with many savepoints](bug-slot-snapshot-too-large.md)
- [A leader that was starved of processor time kept the lead](bug-slow-leader-keeps-the-lead.md)
- [A leader that took over 25 s to resume its stream lost its claim, again and again](bug-slow-resume-loses-claim.md)
- [One snapshot of large rows held all of them in memory](bug-snapshot-holds-whole-bucket.md)
- [`downloadSnapshot` deleted the app's own files](bug-snapshot-package-deletes-apps-files.md)
- [After a snapshot, a priority counted as synced while its raw table was empty](bug-snapshot-raw-table-empty-at-priority.md)
- [A snapshot resumed for the wrong user, and not after an unrelated deploy](bug-snapshot-resume.md)
- [A sole voter with a damaged log never started](bug-sole-voter-with-a-damaged-log.md)
- [A node with an older `--peers` never found the cluster](bug-stale-peers.md)
- [NaN and far times matched the wrong key](bug-stand-ins-as-keys.md)
- [Restarting a standby made the leader drop its slot](bug-standby-restart-drops-slot.md)
- [The status page cut its tables off on a phone, and dropped the selection](bug-status-page-on-a-phone.md)
- [Damage that `verify --repair` could not mend](bug-stray-rows.md)
- [Rows that were streamed otherwise than they were copied](bug-streamed-otherwise-than-copied.md)
- [A vacuum hid a short-lived table](bug-table-passes-during-vacuum.md)
- [A skipped hint hid a passing table](bug-a-skipped-hint-hid-a-passing-table.md)
- [`teardown` forgot what kept the next cluster safe](bug-teardown-forgets.md)
- [Tests that left their trigger to chance](bug-tests-that-left-their-trigger-to-chance.md)
- [A claim of `"1"` passed `auth.parameter('level') >= 3`](bug-text-claim-passes-threshold.md)
- [The backlog fills its reader's disk](bug-the-backlog-fills-its-readers-disk.md)
- [The bookmark's position went back within a round](bug-the-bookmark-went-back.md)
- [The deploy after the loss of every disk was not checked](bug-the-deploy-after-lost-disks-is-unchecked.md)
- [The dry run ignored the order of queries](bug-the-dry-run-ignored-the-order-of-queries.md)
- [The end of an upgrade was assumed](bug-the-end-of-an-upgrade-was-assumed.md)
- [The barrier for synchronous standbys, and standing in for one](bug-the-standby-barrier.md)
- [Timed grants outlived their time](bug-timed-grants-outlived-their-time.md)
- [Times were read otherwise than in Postgres](bug-times-read-otherwise-than-in-postgres.md)
- [`REINDEX CONCURRENTLY` starved a `regclass` column's table, and temporary names stayed](bug-transient-objects.md)
- [A truncated partition passed for one that had been empty](bug-truncate-taken-for-empty.md)
- [One table's name stopped every checkpoint](bug-unconvertible-name.md)
- [`status` and `explain` showed an unknown lag as none](bug-unknown-lag-shown-as-fine.md)
- [Updates that name no row starved a table's copy](bug-updates-that-name-no-row.md)
- [Disks from before a rebuild undid its deploys](bug-versions-of-another-history.md)
- [A stream that waited for its user's turn went silent, and outlived its token](bug-waiting-stream-outlives-token.md)
- [Four things that a cold start cannot know](bug-what-a-cold-start-cannot-know.md)
- [A transaction of wide rows takes a node past its memory budget](bug-wide-rows-pass-the-budget.md)
- [Comparisons still differed from Postgres's just after midnight, or inside `coalesce`](bug-wrapped-comparisons.md)
- [Write checkpoints came early, or went back](bug-write-checkpoints-early-or-lost.md)
- [Write checkpoints were taken back, and a missed deploy needed Postgres](bug-write-checkpoints-taken-back.md)
- [Wrong clocks made a cold start pick the older branch](bug-wrong-clocks-pick-the-older-branch.md)
- [A claim that was no number hid other grants](bug-a-claims-word-hid-other-grants.md)
- [An archive that was away for 2 s undid a deploy](bug-an-absent-archive-undid-a-deploy.md)
- [A crash beside a healthy standby took commits back](bug-a-crash-beside-a-healthy-standby.md)
- [A restore of both sides passed for a reboot](bug-a-restore-of-both-sides-passed-for-a-reboot.md)
- [A write checkpoint that was chosen above the clock went back](bug-a-high-write-checkpoint-went-back.md)
- [Sources that show a commit which they may yet lose](bug-sources-that-show-what-they-may-lose.md)
- [A passing read error lost every disk](bug-a-passing-read-error-lost-every-disk.md)
- [A cold start left out the best disk](bug-a-cold-start-left-out-the-best-disk.md)
- [A voter and a learner waited for each other](bug-a-voter-and-a-learner-waited-for-each-other.md)
- [The listing of a folder hid its errors](bug-a-listing-hid-its-errors.md)
- [A node followed a rival of its own history](bug-a-node-followed-a-rival-of-its-own-history.md)
- [A restore passed over a sound archive](bug-a-restore-passed-over-a-sound-archive.md)
- [What a restore leaves no sign of](what-a-restore-leaves-no-sign-of.md)
- [A timer passed over the best voter](bug-a-timer-passed-over-the-best-voter.md)
- [Five seeds in seventeen thousand](bug-five-seeds-in-seventeen-thousand.md)
- [`devices revoke` did not wait for the archive](bug-a-revocation-did-not-await-the-archive.md)
- [What a disaster still costs](what-a-disaster-still-costs.md)
- [One deeply nested request spoilt dry runs](bug-a-deep-request-spoilt-dry-runs.md)
- [`erase` missed some read replicas](bug-erase-missed-replicas.md)
- [MongoDB's record had no owner once it had moved](bug-a-moved-record-had-no-owner.md)
- [Signs of a restore that went unused](bug-signs-of-a-restore-that-went-unused.md)
- [A backup from between two slots undid a deploy](bug-a-backup-from-between-two-slots-undid-a-deploy.md)
- [A lost record passed for a founding that was cut short](bug-a-lost-record-passed-for-a-founding-that-was-cut-short.md)
- [A stale archive vouched for a restore](bug-a-stale-archive-vouched-for-a-restore.md)
- [Lost disks took silence for no failover](bug-lost-disks-took-silence-for-no-failover.md)
- [Emptied voters waited at an old primary](bug-emptied-voters-waited-at-an-old-primary.md)
- [A restored slot prefix undid a deploy](bug-a-restored-prefix-undid-a-deploy.md)
- [`erase` missed the earlier of two replicas with one name](bug-erase-missed-the-earlier-twin.md)
- [The upgrade's sealing ended a hold](bug-sealing-ended-a-hold.md)
- [An older voter that leads again](bug-a-voter-of-0-4-0-leads-again.md)
- [A wait for the source passed for an election](bug-a-wait-for-the-source-passed-for-an-election.md)
- [A new voter wrote an archive under the mount point](bug-a-new-voter-wrote-under-the-mount-point.md)
- [A young backup passed over an absent archive](bug-a-young-backup-passed-over-the-archive.md)
- [A voter could not lead with a fresh copy](bug-a-voter-could-not-lead-with-a-fresh-copy.md)
- [Infinity was the end of 9999, and no claim could name a far date](bug-infinity-was-the-end-of-9999.md)
- [Emptied voters started afresh beside a learner that had everything](bug-emptied-voters-ignored-a-learner.md)
- [A revoked device got rows that were written after its revocation](bug-rows-after-a-revocation.md)
- [The list of devices misled the support desk](bug-the-list-of-devices-misled.md)
- [A denial beside a joined array crashed the compiler](bug-a-denial-beside-a-joined-array.md)
- [A list of things was served as if it were one share](bug-a-list-was-served-as-one-share.md)
- [A constant in the year 9999 changed what its neighbours matched](bug-a-neighbouring-constant-hid-infinity.md)
- [Absent fields inside other functions](absent-fields-inside-other-functions.md)
- [`bucketsync test` read an absent field as NULL](bug-test-read-absent-fields-as-null.md)
- [Documents: names that fold, and rows with no id](documents-folded-names-and-missing-ids.md)
- [A resumed MongoDB transaction outran its id](mongodb-resumed-transaction-outran-its-id.md)
- [A document that could not be read lifted its denial](unreadable-document-lifted-a-denial.md)
- [Masks on MySQL: a place is not a number](mysql-masks-and-places.md)
- [MySQL: what operators do to a server that is followed](mysql-under-operators.md)
- [A collection that was gone lifted its denial](absent-collection-lifted-a-denial.md)
- [Bug: a spool outlasted MongoDB's cursor](bug-a-spool-outlasted-mongodbs-cursor.md)
- [Bug: a verification kept erased ids](bug-a-verification-kept-erased-ids.md)
- [A verification wrote ids after an erasure](bug-a-verification-wrote-ids-after-an-erasure.md)
- [On MongoDB, a leader that stepped down could die](bug-a-former-leader-died-with-its-runtime.md)
- [A deposed leader panicked at its successor's rows](bug-a-deposed-leader-panicked-at-its-successors-rows.md)
- [A frozen candidate kept the last WAL sender](bug-a-frozen-candidate-kept-the-wal-sender.md)
- [A long deploy emptied joined buckets](bug-a-long-deploy-emptied-joined-buckets.md)
- [A long outage took the grants that lasted](bug-a-long-outage-took-lasting-grants.md)
- [Revocations waited for an operator](bug-revocations-waited-for-an-operator.md)
- [The crates could not be packaged](bug-the-crates-could-not-be-packaged.md)
- [`verify` counted a row that returned to its window](bug-verify-counted-a-row-that-returned-to-its-window.md)
- [Turning on post-images aborted the app's transactions](mongodb-collmod-aborted-transactions.md)
- [MySQL: three caveats that could be closed](mysql-three-caveats-closed.md)
- [A former MySQL primary published a commit that its successor lacked](bug-a-former-primary-published-its-own-commit.md)
- [Rows that followed unlogged DDL were misread](bug-rows-after-unlogged-ddl-were-misread.md)
- [Staging joined production on MySQL and MongoDB](bug-staging-joined-production-on-mysql-and-mongodb.md)
- [MySQL's record stayed empty if it was added later](bug-an-added-record-stayed-empty.md)
- [A writable old MySQL primary confirmed writes that it lacked](bug-an-old-mysql-primary-confirmed-writes.md)
- [A restore of MySQL and the disks undid a deploy](bug-a-restore-of-mysql-and-the-disks-undid-a-deploy.md)
- [MySQL and MongoDB: what stays open](mysql-and-mongodb-what-stays-open.md)
- [A copy of a MySQL table blocked the app](bug-a-mysql-copy-blocked-the-app.md)
- [A frozen leader kept a MySQL table locked](bug-a-frozen-leader-kept-a-mysql-table-locked.md)
- [A frozen read with no pages kept its lock](bug-a-frozen-read-with-no-pages-kept-its-lock.md)
- [A deploy never ended under minimal rows](bug-a-deploy-never-ended-under-minimal-rows.md)
- [Each check listed a whole binlog](bug-each-check-listed-a-whole-binlog.md)
- [A deleted row stayed on a tablet, once](bug-a-deleted-row-stayed-once.md)
- [MySQL and MongoDB were reached without verified TLS](bug-mysql-and-mongodb-trusted-any-server.md)
- [A row of another MySQL database filled the leader's memory](bug-a-row-of-another-database-filled-memory.md)
- [One MongoDB collection or connection stopped everyone](bug-one-mongodb-collection-stopped-everyone.md)
- [A table that could not be read was served as empty](bug-an-unreadable-table-was-served-as-empty.md)
- [A renamed MySQL table emptied tablets](bug-a-renamed-mysql-table-emptied-tablets.md)
- [A copy of MySQL took published commits back](bug-a-copy-of-mysql-took-commits-back.md)
- [Steady writes outran MySQL's fetches](bug-steady-writes-outran-mysqls-fetches.md)
- [A MySQL replica with another past left wrong rows](bug-a-replica-with-another-past.md)
- [Open connections outlived their source](bug-open-connections-outlived-their-source.md)
- [MySQL's failovers took published commits back](bug-mysql-failovers-took-commits-back.md)
- [DDL on one MySQL table stalled tablets](bug-mysql-ddl-stalled-every-tablet.md)
- [Changes to MySQL's rows were missed for good](bug-mysql-changes-were-missed.md)
- [Virtual columns were fetched where nobody read them, and missed where somebody did](bug-virtual-columns-fetched-too-much-and-too-little.md)
- [A semisynchronous plugin that was installed later went unnoticed](bug-semisynchronous-plugin-installed-later.md)
- [`coalesce` with a default was no mask](bug-coalesce-with-a-default-was-no-mask.md)
- [Revoked rows returned during a copy](bug-revoked-rows-returned-during-a-copy.md)
- [A second hold emptied a granted table](bug-a-second-hold-emptied-a-table.md)
- [A timed share changed its bucket as its end neared](bug-a-timed-share-changed-its-bucket.md)
- [A restore over a slow link never ended](bug-a-restore-over-a-slow-link-never-ended.md)
- [A wildcard's dropped match lifted its denials](bug-a-wildcards-match-lifted-a-denial.md)
- [A migration of many tables stalled everyone for longer](bug-a-migration-of-many-tables-stalled-longer.md)
- [The record's write queued behind a slow copy](bug-the-records-write-queued-behind-a-copy.md)
- [A single node with a damaged log passed over its archive](bug-a-single-node-passed-over-its-archive.md)
- [A voter and a former one waited for each other after a restore](bug-two-restored-voters-waited-for-each-other.md)
- [Three cold starts that are cut short need an operator](bug-three-starts-that-are-cut-short.md)
- [Disks from two foundings never start](bug-disks-from-two-foundings.md)
- [The checker copied a node that was still running](bug-the-checker-copied-a-running-node.md)
- [A revoked tablet was made to drop its token before it was told](bug-a-connected-thief-was-never-told.md)
- [A stream outlived its key's withdrawal from a JWKS](bug-a-stream-outlived-its-published-key.md)
- [`issuer` had no effect, and short secrets only drew a warning](bug-defaults-that-let-others-in.md)
- [A soft clear keeps deleted rows](bug-a-soft-clear-keeps-deleted-rows.md)
- [Older SDKs never deleted a snapshot's rows](bug-older-sdks-kept-a-snapshots-rows.md)
- [A revocation spared the thief's token, and refused the honest ones](bug-refused-tokens-and-the-issuers-clock.md)
- [A hung archive let a lesser log start the cluster](bug-a-hung-archive-let-a-lesser-log-start.md)
- [A pause passed for a full link](bug-a-pause-passed-for-a-full-link.md)
- [Bug: a test's MySQL met its own lock](bug-a-test-mysql-met-its-own-lock.md)
- [Bug: an open transaction's files outlasted `erase`](bug-an-open-transactions-files-outlasted-erase.md)
- [An upload over a slow link never ended, and a download could change objects](bug-an-upload-over-a-slow-link-never-ended.md)
- [Another cluster's record made old disks ignore their own archive](bug-another-clusters-record-hid-the-archive.md)
- [No replay was proven on MySQL or MongoDB](bug-no-replay-was-proven-on-mysql-or-mongodb.md)
- [Links outgrew an entry, and ingest stopped for good](bug-links-outgrew-an-entry.md)
- [One statement outgrew the leader's memory](bug-one-statement-outgrew-the-leader.md)
- [Savepoints stopped all sync, in two ways](bug-savepoints-stopped-sync.md)
- [Work that grew with a square, or never ended](bug-work-that-grew-with-a-square.md)
- [A write during a detach crashed Postgres four times](bug-a-detach-crashed-postgres-four-times.md)
- [One name stopped every checkpoint in `EUC_JP`](bug-unconvertible-name-in-euc-jp.md)
- [One hung upload gave the next two hours](bug-one-hung-upload-gave-the-next-two-hours.md)
- [Tests raced with a proxy and a browser](bug-tests-raced-with-a-proxy.md)
- [The judge held an early barrier to the archive](bug-the-judge-held-an-early-barrier-to-the-archive.md)
- [Voters asked for an operator during a restore](bug-voters-asked-for-an-operator-during-a-restore.md)
- [Work set aside after 0.4.0](work-set-aside-after-0-4-0.md)
- [A failed reset ran later](bug-a-failed-reset-ran-later.md)
- [A flipped bit reached the archive](bug-a-flipped-bit-reached-the-archive.md)
- [A new leader called the archive current](bug-a-new-leader-called-the-archive-current.md)
- [A revocation waited for a hung voter](bug-a-revocation-waited-for-a-hung-voter.md)
- [A rollback after an undone deploy went too far](bug-a-rollback-after-an-undone-deploy.md)
- [An image was deleted under a restore](bug-an-image-was-deleted-under-a-restore.md)
- [An app in `requests` mode could not sync while the source was away](bug-checkpoint-requests-needed-the-source.md)
- [Half an emoji stopped all of a device's sync](bug-half-an-emoji-stopped-a-device.md)
- [A file with other line ends undid a rollback](bug-other-line-ends-undo-a-rollback.md)
- [`status`, `verify` and `devices revoke` overlooked a replica that did not answer](bug-reports-overlooked-silent-replicas.md)
- [Revocations swelled every write of the record](bug-revocations-swelled-every-write-of-the-record.md)
- [Small faults of the status page and the browser example](bug-small-faults-of-the-page-and-the-example.md)
- [Snapshots went on after a revocation, in two ways](bug-snapshots-outlasted-revocations.md)
- [The archive deleted on trust](bug-the-archive-deleted-on-trust.md)
- [A device's next user waited for ever, if he had once chosen his numbers](bug-the-next-user-awaited-anothers-number.md)
- [A lifted write checkpoint stood still, and released writes early](bug-a-lifted-number-stood-still.md)
- [One refresh while the source was away stopped an app](bug-a-refresh-in-an-outage-stopped-sync.md)
- [Revoking one device kept the user's next from being emptied](bug-a-second-stolen-device-was-never-told.md)
- [A token whose `iat` was far ahead outwaited its revocation](bug-a-token-outwaited-its-revocation.md)
- [A replica that had said goodbye was missed](bug-a-stopped-replica-was-missed.md)
- [The tabs' time limits for a snapshot added up](bug-the-tabs-time-limits-added-up.md)
- [A node whose disk hung counted as working](bug-a-hung-disk-counted-as-working.md)
- [Wrong clocks gave rows out, and took them away](bug-three-clocks-decided-grants.md)
- [An expiry counted as a window](bug-an-expiry-counted-as-a-window.md)
- [Limits counted the wrong copies](bug-limits-counted-the-wrong-copies.md)
- [The archive took a mount point, or a gateway, for its store](bug-the-archive-trusted-what-stood-before-it.md)
- [A voter that took a copy kept the others from starting](bug-a-copying-voter-blocked-a-restart.md)
- [A device that was revoked over 30 s after another kept its rows](bug-a-device-revoked-later-was-never-told.md)
- [A second stolen device that had reconnected kept its rows](bug-a-second-device-reconnected-and-was-never-told.md)
- [A device with no token was listed as told, and kept its rows](bug-a-device-with-no-token-was-told-in-vain.md)
- [One write kept a revoked device's rows through an outage](bug-one-write-defeated-a-revocation.md)
- [A node whose reads hung stayed ready](bug-hung-reads-left-a-node-ready.md)
- [Wide joins stalled a cold start, misled `verify` and swelled `explain`](bug-three-more-limits-of-joins.md)
- [A leader whose login lacked a grant kept the lead](bug-a-leader-without-a-grant.md)
- [A node that froze just after its login kept a WAL sender for good](bug-frozen-before-the-first-query.md)
- [One table's description stopped all sync](bug-one-description-stopped-everyone.md)
- [The stalls at full size, and those that stay](the-stalls-that-stay.md)
- [A voter with a full disk kept the others from starting](bug-a-full-voter-blocked-a-cold-start.md)
- [A returning read replica filled its own disk](bug-a-returning-replica-filled-its-disk.md)
- [Three fixes failed when the full suite first ran on them](bug-three-fixes-met-the-full-suite.md)
- [A partitioned table with no partition was not followed](bug-an-empty-root-is-not-followed.md)
- [A tablet that returned in a hold kept a timed grant](bug-a-returning-tablet-kept-a-timed-grant.md)
- [A damaged lock file was not named](bug-a-damaged-lock-file-was-not-named.md)
- [A loaded dump rolled the record back](bug-a-loaded-dump-rolled-the-record-back.md)
- [An error passed for an empty listing](bug-an-error-passed-for-an-empty-listing.md)
- [Renames followed the wrong thing, or were forgotten](bug-renames-followed-the-wrong-thing.md)
- [A former name went on standing for a table that had given it up](bug-a-former-name-outlived-its-table.md)
- [A successor left no sign but dead rows](bug-a-successor-left-only-dead-rows.md)
- [A dry run missed the rows of a followed rename](bug-a-dry-run-missed-a-followed-rename.md)
- [One clock judged what was not a filter](bug-one-clock-judged-what-was-not-a-filter.md)
- [A tablet that dropped a subscription in a hold kept an ended grant](bug-a-dropped-subscription-kept-a-timed-grant.md)
- [Compaction in a hold keeps an ended grant on a returning tablet](bug-compaction-in-a-hold-keeps-an-ended-grant.md)
- [An earlier user's number released a write during a hold](bug-an-earlier-users-number-released-a-write.md)
- [A spare brought a held tablet a row that had been withdrawn](bug-a-spare-brought-a-withdrawn-row.md)
- [Any user could make `status` show a problem](bug-any-user-could-raise-a-problem.md)
- [Three limits that stay](three-limits-that-stay.md)
- [The judges' last excuses](the-judges-last-excuses.md)
- [What became of the known bugs of 0.4.0](known-bugs-of-0-4-0.md)
- [A test truncated faster than it verified](bug-a-test-truncated-faster-than-it-verified.md)
- [A test wrote faster than a busy machine could ingest](bug-a-test-wrote-faster-than-it-could-verify.md)
- [Two slips in following collations](bug-two-slips-in-following-collations.md)
- [Ordinary forms were refused](bug-ordinary-forms-were-refused.md)
- [What the oracles excused](bug-what-the-oracles-excused.md)
- [A test wanted progress from one sound voter](bug-a-test-wanted-progress-from-one-sound-voter.md)
- [A MySQL fault test hung](bug-a-mysql-fault-test-hung.md)
- [A cold start followed the old primary](bug-a-cold-start-followed-the-old-primary.md)
- [A join of wildcards crossed tenants](bug-a-join-of-wildcards-crossed-tenants.md)
- [A crash of MySQL left rows on tablets that it had lost](bug-a-mysql-crash-left-rows-that-it-had-lost.md)
- [A MySQL replica confirmed writes that it lacked](bug-a-mysql-replica-confirmed-writes.md)
- [A read-only token saw users and devices](bug-a-read-only-token-saw-users-and-devices.md)
- [A successor that left no sign](bug-a-successor-that-left-no-sign.md)
- [A write in an outage kept a revoked device's rows](bug-a-write-in-an-outage-kept-a-revoked-devices-rows.md)
- [An open connection passed for the primary](bug-an-open-connection-passed-for-the-primary.md)
- [An outage just after a cascade left readers with no checkpoint](bug-an-outage-after-a-cascade-served-nobody.md)
- [A MySQL rename that no node saw emptied tablets](bug-an-unseen-mysql-rename-emptied-tablets.md)
- [Commands gave no answer while a deploy was awaited](bug-commands-gave-no-answer-while-a-deploy-was-awaited.md)
- [`explain` overlooked empty checkpoints and silent nodes](bug-explain-overlooked-empty-checkpoints-and-silent-nodes.md)
- [Lifted write checkpoints went back after a second loss](bug-lifted-write-checkpoints-went-back.md)
- [Long MySQL decimals were rounded](bug-long-mysql-decimals-were-rounded.md)
- [MySQL was read under settings that could leave wrong rows](bug-mysql-was-read-under-unsafe-settings.md)
- [Published commits were taken back unasked](bug-published-commits-were-taken-back-unasked.md)
- [`voters recover` was accepted on an earlier cluster's disk](bug-recover-was-accepted-on-an-earlier-cluster.md)
- [Restored voters forgot a read replica](bug-restored-voters-forgot-a-replica.md)
- [Stages of CI passed without running](bug-stages-passed-without-running.md)
- [`validate` passed what a deploy refused](bug-validate-passed-what-a-deploy-refused.md)
- [A backup of a branch that was given up needed no `adopt`](bug-a-backup-of-a-given-up-branch-needed-no-adopt.md)
- [A promoted host that refused the login passed for one that is down](bug-a-host-that-refused-the-login-passed-for-down.md)
- [A MySQL table that was dropped after a rename needed an operator](bug-a-mysql-table-dropped-after-a-rename-needed-an-operator.md)
- [A new replica did not follow old voters after a loss](bug-a-new-replica-did-not-follow-old-voters-after-a-loss.md)
- [A standby was offered for adoption before its promotion](bug-a-standby-was-offered-for-adoption.md)
- [An SDK with a huge number was refused for good](bug-an-sdk-with-a-huge-number-was-refused-for-good.md)
- [Commands misread an old node in mid-upgrade](bug-commands-misread-an-old-leader.md)
- [`status` overlooked an old replica with no name](bug-status-overlooked-an-old-replica-with-no-name.md)
- [A test's bucket had arrived before its peer was paused](bug-a-shelf-had-arrived-before-its-peer-was-paused.md)
- [Documents were compared as they are synced](bug-documents-compared-as-they-are-synced.md)
- [Grants missed rows that are spelt otherwise](bug-grants-missed-other-spellings.md)
- [A first copy outgrew a small budget](bug-a-first-copy-outgrew-a-small-budget.md)
- [A filling replica waited longer for each dead peer](bug-a-filling-replica-waited-longer-for-each-dead-peer.md)
- [A tenant's name changed its case beyond ASCII](bug-a-tenants-name-changed-case-beyond-ascii.md)
- [An ephemeral replica between feeders kept its disk](bug-an-ephemeral-replica-between-feeders-kept-its-disk.md)
- [A test stalled the copy that its own DDL waited for](bug-a-test-stalled-the-copy-that-its-ddl-waited-for.md)
- [With several sources, totals stayed with a parent's former readers](bug-totals-stayed-with-a-parents-former-readers.md)
- [One group's totals were written in two ways](bug-one-group-was-written-in-two-ways.md)
- [A query that was split for a denial was stored as unjoined](bug-a-split-query-was-stored-as-unjoined.md)
- [A held shard forgot a commit whose buckets were not known](bug-a-held-shard-forgot-an-unknown-commit.md)
