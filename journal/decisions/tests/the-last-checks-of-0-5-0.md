# The last checks of 0.5.0

Three entries have the first checks: [Postgres and shards](promises-checked-for-0-5-postgres-and-shards.md), [the new queries and the other sources](promises-checked-for-0-5-queries-and-other-sources.md), and
[installs and upgrades](installs-and-upgrades-checked-for-0-5.md). Their findings were fixed, and this is what ran afterwards. The product's code last changed in 59a00821.

## On the final code

| Check | Result |
| --- | --- |
| The recorder of Postgres, shards and bulk jobs, on new seeds | 8 runs of 8 were clean. |
| The recorder of queries, MySQL and MongoDB | 10 of 11 were clean. In the other the rig started MySQL before its predecessor had exited, and the record up to then was clean. |
| The data and archives of 0.4.0 and 0.4.1, and a rolling upgrade of 0.4.1 under writes with a stock SDK | No wrong row, and nothing was downloaded again. |
| `scripts/test` | Passed. Its stage `kubernetes`, which is not a default, last [failed at its uninstall](../../../docs/known-issues.md#stalls). |

## New seeds

50,000 were wanted. A seed takes about 2 s of CPU, so that is an hour of the whole machine, which the other checks needed too. **We ran 5,500,** of which half were disasters.

| Code | Seeds | Breaches |
| --- | --- | --- |
| ce3f7259 | 2,600 | Two [undone deploys](../../bugs/restores/bug-a-backup-from-between-two-slots-undid-a-deploy.md), and two checkpoints of a held shard that listed buckets which it should have withheld |
| 8c1bdb2d | 1,000 | Two [needless foundings](../../bugs/archive/bug-a-lost-record-passed-for-a-founding-that-was-cut-short.md), and [a tenant with old rows](../../bugs/several-sources/bug-a-shard-in-repair-counted-as-caught-up-with-homes.md) |
| 59a00821 | 1,900 | None |

All seven were the product's, with four causes, and each was fixed. **One new cause in 900 seeds suggests that 50,000 would find more.** Two of the four needed a restore, and two needed several sources.

The random comparison of queries last ran on 501,766 new ones, of which two differed. Both forms are now refused, and the count was not repeated.

## The cases

The 940 cases that are kept outside this repository ran once, on ce3f7259 or 8c1bdb2d, on a very busy machine. Those that failed on a time limit or for want of an older build passed when the machine was quieter. These still fail.

| Case | Why |
| --- | --- |
| An import of 10 million rows | Others waited 12 s, against 2. [Postgres's sender is the floor](../ingest/what-a-bulk-jobs-readers-wait-for.md#what-stands-in-the-way). |
| `ADD COLUMN … DEFAULT` on 5 million rows | Its readers waited 108 s, and others 4.6. Nothing was built for it, and it was not run again on a quiet machine. |
| A catch-up's progress | [No count suits it](../serving/progress-in-a-catch-up.md). |
| A restore resets untouched buckets | A known issue with no fix. |
| A failover takes a commit back; an archive that is mounted late | They expect the nodes to go on by themselves, and the nodes now wait for `adopt` or a deploy. |
| A replica of 0.3.0 in the cluster | Such a node is now refused. |
| `!=` on NULL in edition 3 | It needs `nulls: powersync`. |
| MySQL's values, in two variants | They expect long decimals and unsigned integers to be rounded. |
| One huge row | Its setup allows no warning, and gets the one on NULL. It passes without that line. |
| No majority, the control | The fresh tablet is referred elsewhere, where the case expects an error. It gets no checkpoint. |

Two failed once and then passed. One needs a crash of MySQL to lose a commit, which it did not. The other once saw a count of 11 for 100 rows, probably because its tablet counts removed rows too.
One failure was a real regression, [an ACL in JSON](../../bugs/queries/bug-an-acl-in-json-was-refused.md).
