# Judging tablets without trusting the server

## The problem

A tablet only adds up the checksums that it is sent, so a server can hand it a stale row, a deleted row or half a
transaction under a checksum that matches. The simulator has to catch those, against any server, while a writer makes
100,000 changes a second and tablets run on other machines with nothing shared but Postgres.

## Torn transactions: a ring of stamps

Each row of a transaction carries the transaction's stamp and names the next row as its peer; the last names the first.
If a strict part of the transaction is visible, some visible row has a peer with an older stamp.

The option turned down, on paper, was a bank-style invariant: amounts in a work order that sum to zero. The writer must
read before it writes, or remember 10 million rows, and a sum says nothing across two buckets that different tablets
hold. The ring needs blind writes only, and spans a region, a crew and a work order.

It has two costs. A row's stamps must rise in commit order, so each row belongs to one connection and a second writer is
refused. And it sees a tear only where the tablet holds both ends, so a missing insert passes until the final comparison.

## Knowing when to compare: a fence row

Comparing until the rows agree would pass a server that is merely right in the end, and would turn a wrong row into a
timeout. Write checkpoints would be exact, but cost a source write for each tablet and rest on a second feature of the
server under test. Instead the writer's last act stamps one row in each region. A tablet that has verified that stamp
must equal Postgres now, so it is compared once. The same row times ingest, the first copy and the end of a burst.

## Evidence that the checks can fail, and that they do not fail by themselves

- `crates/fleet/tests/fieldline.rs` serves a tablet the truth and then five lies, all under a matching checksum: a row
  from before its transaction, a missing row, a changed value, a deleted row beside its successor, and a stranger's row.
  The truth passes, and each lie is caught under its own name.
- Against PowerSync Service 1.25.0, with five wire formats and bucket definitions, 5,187 checkpoints and 78,878 rows
  compared with Postgres gave no complaint. With Sync Streams and tablets that drop out every 2 s, 1,245 checkpoints
  and 82,379 rows gave none. In that run a change reached 10.8 tablets, where 10 is intended.

## Keeping rows on a sample only

One tablet's download of 420 rows in 42 lines, on one core of a busy machine, best of 20:

| | NDJSON | BSON |
| --- | --- | --- |
| Sums and positions only | 704 ns an op | 734 ns |
| Rows kept, digests checked | 1,842 ns | 1,652 ns |

The guess was that BSON through serde would be too slow and need a hand-written reader. It is no faster than JSON, but
15,000 such downloads are 4.6 CPU seconds of parsing in a 60-second wave, so both formats share one set of derived
types. Memory is the better reason to sample: rows are most of what a tablet holds.

Tablets outside the sample do not ask for the live-row digest. They could not check it, and asking would charge the
server for an extension that stock clients never use.

A whole simulating process, with gzip, a 2% sample and the writer, used 1.04 cores for a wave of 15,000 tablets over
30 s and 0.38 cores to hold them at 1,250 changes a second. Its memory peaked at 1.35 GB.

## An amplification below 1

The measure of what a tablet lacked at first counted a REMOVE for each deleted row. Tablets that had been away past the
fold then showed 0.92, because one CLEAR removes many rows with no op each. Rows that go with a CLEAR or a dropped bucket
now count as nothing, so a reset can only make the figure worse. That class then showed 1.56, in a different run with
one-row transactions and 500 tablets.
