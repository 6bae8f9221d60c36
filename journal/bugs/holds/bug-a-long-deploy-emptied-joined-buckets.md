# A long deploy emptied joined buckets

Found by an independent check of the promises. Its judge excused the checkpoints, as the manual allowed, and I read what it had excused.

## How it showed

A deploy changed the filter on a joined parent, and on a table of 240,000 rows. In a budget of 128 MB on a busy machine, its tablets waited for 20 s. After 12 s every one of them
completed a checkpoint with none of its inspections or photos, where Postgres gave 23 to 115 inspections under the old config. They downloaded them all again ten seconds later. An edit is meant to cost only the rows that differ.

## Cause

A held tablet cannot be sent a REMOVE, so once a hold is overdue, it loses any joined bucket that a row has left. That is how a lost parent takes effect. But a deploy that
narrows a joined query in place takes rows out of nearly every bucket, in the very copy that tablets wait for. So it needs no write at all to make the whole fleet download the stream again.

## Options

| Option | Judgement |
| --- | --- |
| Give every edited join new buckets | That is the same download, for every such edit. |
| Mark the REMOVEs that the edit made | Exact, but it changes the log and the store for a wait of some seconds. |
| Ignore departures in every hold that should end by itself | A lost parent would then wait for any long repair. |
| Ignore them only in the definitions that the deploy edits, while tablets wait for that deploy alone (chosen) | It is the rule by which a tablet already keeps a definition that the deploy replaces. |

## Cost

In an edited definition, a parent that is lost during the deploy's copy takes its rows away when that ends, as a row that leaves an unjoined bucket does. Revocations in
lookups and in other joined definitions pass as before.

## What is left

In any other hold of over 10 s, one deleted row still costs its readers the whole joined bucket. On a busy table that is most of them.

## Test

`the_rows_that_a_deploy_takes_out_of_a_joined_bucket_do_not_cost_a_tablet_the_rest` failed before the fix.
