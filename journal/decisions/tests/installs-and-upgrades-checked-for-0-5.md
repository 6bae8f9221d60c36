# Installs and upgrades, checked for 0.5.0

All of this was done from the manual, outside the checkout, with real processes and `@powersync/node` 1.1.1. The machine was heavily loaded, so nothing was timed.

## An app from the manual alone

Shared travel expenses, on ce3f7259: a join, a parent, the last three expenses of each trip, and each payer's total. It signed its own tokens, began from a snapshot,
and uploaded through `bucketsync-uploads`. Six kinds of bad write were refused and kept, and one was applied again. A column was then renamed, and the old app went on reading and writing.
The device had no wrong row.

| Found | Done |
| --- | --- |
| `bucketsync test` compared `numeric` and `uuid` as text | [Fixed](../../bugs/deploys/bug-a-test-file-read-numeric-as-text.md) |
| No page showed a backend signing a token, whose key must be decoded first | Added to the manual |
| The upload backend's own grants were missing, and the package's README gave a setup that throws at the first edit | Corrected |
| The example of several sources named no sync config. One row of migration.md described a cast that is now refused. | Corrected |
| `explain` refuses the app's name for a table of totals, and cites a stream's first query with the same grant, which may read another table | The manual says so. The output is unchanged. |
| A dry run says that `title AS what` may change `what`, just after `what` was renamed to `title` | Left, since it errs on the safe side |

## Installs

[Releases](../../../docs/releases.md#what-has-been-run) lists them. They were built from 5148d674, and the git URL from df5ef2be. `scripts/demo` passed in a fresh clone, also on MySQL, on MongoDB and with four shards.
MongoDB's two `mongosh` statements were sent through a driver. Of 84 rewritten copies of a `service.yaml`, a sync config and a test file, with other encodings, line ends, indents and spellings, none was misread.

**The Helm chart's test had been broken since 570b76b4.** That commit made nodes refuse a short admin token, and the test's was `admin`. Nobody saw it, since a plain `scripts/test` leaves the stage out.
With a longer token it then ran `verify` 10 s after a replica had restarted, while its stand-in DNS lags by 15 s. `verify` rightly failed on a node that it could not call, so the test now waits for DNS first.
The steps for a release now name this stage.

On 5558a153 every rollout then passed, with 13,003 connections, no retry wait, the right rows and a clean `verify`. **The stage still fails at `helm uninstall`.** The voters stop first, so the ephemeral replica cannot sign off,
and exits with 1, which the test does not allow. The checks after that, that the pods go and no slot is left, did not run. Either a replica should not need to sign off after `teardown`,
or the runbook should remove the replicas first. Neither has been tried.

## Upgrades

The source had 30,722 rows, and the config a parent, a denial, a mask, a window of time and `NOT` of a nullable column. The device held about 15,000 rows.
A proxy counted each row that was sent again after the device had stored it. Each transaction kept a sum at zero, so that the device would show a part of one.

| Run, on both 5148d674 and 5558a153 | Rows that differ from Postgres | Rows downloaded again |
| --- | --- | --- |
| Open the data of 0.4.0, and of 0.4.1, after 300 more transactions. The old program then refuses the directory. | 0 | 0 |
| Restore an image and a log from the archive of 0.4.0, and of 0.4.1, after `kill -9` and the loss of the disk | 0 | 0 |
| Upgrade three voters and a replica of 0.4.1 node by node, under 100 transactions a second. The device is on each node as it stops, and waits for write checkpoints. | 0 | 0 |
| Then deploy `nulls: source`, lose every disk, and restore from the archive that both releases wrote | 0 | 0 |
| The control, on 5148d674 only: lose the disk with no archive | 0 | 14,694 |

In the rolling upgrade the longest gap between checkpoints was under 2 s, and no part of a transaction was seen. Only Postgres was upgraded in this way.

A first count gave 108 repeats. The proxy had counted lines that it passed on while the SDK was hanging up, and the soft-clear guard's op, which is no row.
It now forgets whatever lies beyond the positions in the next request.
