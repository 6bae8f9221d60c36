# A way back from a deploy

## The problem

Deploying the wrong file emptied tables on every tablet within a second. The old buckets were dropped two seconds after
the switch, and a prefix is never used again, so deploying the right file gave every bucket a new name. Even a tablet
that had been offline throughout then downloaded everything.

## Keeping the old buckets

Three designs were weighed. Only the last was built, so there are no timings to compare.

| Design | Why, or why not |
| --- | --- |
| Use the same prefix again after a fresh copy | The new ops have new ids and checksums, so a tablet's position fails its checksum and it starts over. |
| Freeze the old buckets, and compare them with a snapshot at the rollback | It costs nothing meanwhile. But the row index must keep records of rows that are since deleted, erasure must reach buckets that the stream no longer feeds, and the rollback waits for a whole copy just when an operator is in a hurry. |
| Keep the old config running, unserved | A pending config is already exactly that. A rollback needs no copy. It costs the changed definitions' writes twice, for an hour. |

The risk of the last is that a config which nobody reads gets in the way. The documented order of a migration is to
deploy first and drop the column after, and a revoked column would fail the copy of a table that tablets wait for. So
a standby is given up at the first lost name, failed copy or left-out row. That loses only the saving.

The ingest simulation broke the first version in 3 of its 96 seeds, in two ways.

- A rollback was pending when a standby's table was renamed. The definition now counted as the pending config's, so it
  was kept, emptied and then served under the name that offline tablets still held. An active definition would have
  been held. Trouble now gives such a definition new buckets.
- After a lost slot, an update was completed with a large value that had been kept from before, beside a new filter
  column, and so a row that never matched was logged. The guard against that covered only tables that the active config
  reads. It had been missing for pending configs all along. The first fix closed the case in which no copy had begun,
  and the same seed then failed on the one in which it had.

Two dialects can give one fingerprint different bytes. Rather than compare rows whenever a definition passes between
a standby and a pending config, the standbys are given up when such a config is proposed.

An expiry waits until no table is being copied, because any change of rules makes copies start again.

## The dry run

Counting rows for each definition is not enough. A changed parameter query leaves every data bucket as it is, and can
still take all rows from a user. Counting rows for each tablet from bucket sizes is not enough either: selecting one
more column replaces every bucket and takes nothing away.

So real requests are resolved under both configs, and each bucket gets a 128-bit set of the sampled tablets that read
it. For each source row, the union of those sets before and after says exactly who loses it. Lookups are read in one
pass for each level of nesting, keeping only the keys that the sample reaches, so memory does not grow with the data.
A test deploys what it previewed, and finds the rows lost, the rows gained and the bytes equal to the tablet's.

The sample is the 128 lowest hashes of user and client id. Nodes' samples then merge without counting a tablet twice,
and the 128th hash estimates the fleet's size. A sample can miss a rare user, so the routes of the two configs are also
compared as text, and any route that is gone prompts the question.
