# Where 0.5.0's messages, pages and manual misled a new team

A tester of 0.5.0 built an app on Django, with Prisma's and Rails's schemas beside it, and listed 32 places that misled. This page says how each
was settled. The tests are in `crates/bucketsync/tests/operating`, unless another is named.

## Messages

| No. | What misled | Settled by | Test |
| --- | --- | --- | --- |
| 1 | A deploy with `--before-migration` was "stuck", and was advised to use `--before-migration`, twice. | `status` says once that the config is not active yet, and to run the migration. It is still listed as a problem. | `messages` |
| 2 | `FROM Audit` and `userId`, for Prisma's quoted names, were told to create a table and a column. | Both are shown the quoted name. | `messages` |
| 3 | `explain --table '"Audit"'` found no table. | A table may be spelt as in a query, and a wrong case is answered with the right one. | `explain` |
| 4 | `count(*) FILTER (WHERE …)` was told to use Postgres's syntax. | It is shown `count(CASE …)`. | `messages` |
| 5 | A total with a subquery was told to group by `id`, which makes every count 1. | The advice says what that does, and that one total cannot pick its rows by a subquery. | `messages` |
| 6 | Rows and totals in one table got advice that cannot be followed. | The warning names the clash, and asks for an alias. It stays a warning, since deployed configs have that form. | `messages` |
| 7 | Tabs in `service.yaml` got no advice. | It says to indent with spaces. The line is not shown, since it may hold a password. | `messages` |
| 8 | A shard that was a base backup passed `validate`, was reported twice with no `--source`, and was adopted as "the source". | A notice in `validate`, one problem with `--source ID`, and the source's id in the reply. | `runbooks` |
| 9 | A tag before the second source existed was told to go. Later the config "did not fit" although it was valid. | The warning says when a tag takes effect. The problem says that the config was deployed with its tags ignored. | `messages`, for the warning |
| 10 | The dry run counted a split-off shard's rows as gains. | [Fixed](../deploys/bug-the-dry-run-counted-a-shards-copies-as-gains.md) | `dry_runs` |
| 11 | A database that was dropped and made again was told to create a publication, and later problems came twice. | The message also names the dump. A problem that is the reason for a stop is listed once. | `runbooks`, for the second |
| 12 | `rollback` accepted a text with a renamed column, and `status` called the column both renamed and missing. | A query that only the earlier text has is refused, as was tried. One that the active config shares goes on, which the manual now says. `status` drops a warning about a column that a problem explains. | `messages`, for the last |
| 13 | `generate schema` listed a column that a mask keeps from `*`, and typed `sum(bigint)` as an integer. | The column is left out. The sum stays an integer, since text would break every ordinary sum's order in the app; the manual says what happens past 2⁶³. | `messages` |

Entries 14 to 17 and 28 to 30 are about uploads and the example app, and are among [their bugs](../uploads).

## The manual

| No. | What was lacking | Settled by | Test |
| --- | --- | --- | --- |
| 18 | Steps to split a database | Two runbooks in docs/several-sources.md | `runbooks` |
| 19 | That shards cannot be ranked or counted | That needs a feature, so the limit is stated in the README and at the head of the runbook. | |
| 20 | With `tenants`, a table with no tenant's column was reported as a query's mistake. | The error names `tenants`. | `runbooks` |
| 21 | The manual forbade a directory that is also a shard, which was accepted. | That layout is allowed, and its cost is stated. The runbook moves a tenant under it. | `runbooks` |
| 22 | How to back up a data directory | docs/operations.md | `runbooks` |
| 23 | How to restore a dump | docs/failover.md | `runbooks` |
| 24 | A recipe for Django, Rails and Prisma | docs/postgres.md. No framework was run for it. | |
| 25 | Behind the shipped HAProxy, commands need the admin port. | Each of the three pages says so. | |

## The status page

| No. | What misled | Settled by | Test |
| --- | --- | --- | --- |
| 26, 27 | `explain` forgot a restarted node's connections, and a device behind 20 newer ones. | [Fixed](../operating/bug-explain-answered-from-the-connections-that-it-still-had.md) | `explain` |
| 31 | Explain's tables ran off the edge at 1,280 px. | Their cells wrap. | testing/sdk/status-page.test.ts |
| 32 | A paused node's devices were "away" with no note, and ages went by the browser's clock. The banner was green for a user whose only device was revoked, and named flags that the form lacks. | The list names a silent voter, and goes by a node's clock. The banner is not green then, and names no flag. A silent read replica is not named, since it is no longer a member. | The same, for the clock; `explain` |

## The leads on tools

| Lead | Outcome |
| --- | --- |
| A single node stops writing its archive after a change of `slot_name_prefix`. | That is how a copy is kept out of production's archive. docs/failover.md now names `archive reset`. |
| An ephemeral replica with a full disk, and a learner's list of replicas | [Fixed](../erasure/bug-erase-asked-for-replicas-that-had-signed-off.md) |
| `erase` does not wait for a standby config's totals. | It does now. That comes from reading, and no test shows it. |
| MySQL's `verify` of timed or grouped tables | The same cause as [the joined table's](../operating/bug-mysql-verify-failed-after-a-dropped-read.md), and the same fix |
| `erase` never answers if a `file://` archive hangs. | Does not hold. With every object replaced by a named pipe, `erase` failed after 130 s with "its store does not answer". The archive's hold on the log takes 90 s to lapse, and the renewal gives up after 40 s. |
| A leader that alone cannot reach the archive keeps the lead. | **Open**, by reading. `status` names the archive, and a restart of that node moves the lead. |
| A copy's scratch files outlast an erasure. | Does not hold, by reading. Both kinds are nameless files, and an erasure waits for the copy that has them, or restarts it. |
| `damaged` was unlinked with no sync, and `offered-config` had no check. | Both have one now. `lock` is still rewritten in place: a cut leaves it empty, which is accepted, or damaged, for which the error gives the remedy. |
| The guarantees said that tablets keep every lost commit until `adopt`. | They now except MySQL's lossy settings. |
| `teardown --config` with several sources | [Fixed](../several-sources/bug-teardown-by-file-dropped-live-shards-slots.md) |
| After a takeover, `status` may keep naming a left-out row that the new query filters out. | Not tried |
