# Lookups whose answer is known

## The problem

Every change read its row's record. On a disk of 3,000 IOPS and 125 MiB/s, an insert of a million rows with random UUIDs stopped every tablet for 16 s in 0.4.1. The read-ahead swept 881 MiB of the
row index for keys that could not be there. The same rows also wrote and read 268 MiB of plain spool.

## What was built

- **An insert has no record** if Postgres enforces the key and the table is in step: it needs no copy, nothing is replayed, and the transaction has deleted none of its rows. Workers act on a hint in the table's layout,
  and the ordered stage checks the conditions again for each row. MySQL and MongoDB are left out, because their streams may repeat a transaction, and an insert there replaces any row that has the key.
- **An update changes no output** if the source sends both rows whole, and they agree in every column that a query or the key needs. The design asked for equal *outputs*, with exceptions for joins, orders and totals.
  Equal columns need no exceptions and no evaluation. This was not timed.
- **The spool is compressed** with zstd at level -1, block by block.

## Figures

An insert of a million rows beside 6 million, with 256 MB of memory, on that disk. Each is one run of a development build, on a machine whose load was two to three times its cores, so trust the bytes and not the seconds.

| | Before | After |
| --- | --- | --- |
| Read by ingest, of an index of 343 MB | 913 MB | 24 MB |
| Spool written | 77 MiB | 44 MiB |
| Wait of a tablet that reads another table | 32.7 s | 9.6 s |

The first row is the gain of the lookups alone, and the second that of the compression. The rest of the wait is the writing of a million ops, so the target of 2 s is missed.

## The cost

An insert used to repair a row whose delete had been missed. Now it would leave that row's old PUT in its bucket, for `verify` to find as a stray row. Every known way to miss a change gives the table a need for a copy, and so turns lookups back on.
