# A mask comes off when its column's table moves

Found by independent tests of the rules and access, of the core and of the operator's tools, by a model. The wait for the record was a gap that
the project had noted.

## How it showed

Under `SELECT *, '***' AS ssn`, with `ssn` renamed to `tax_id`, tablets got the real values once:

- the table was renamed or moved to another schema, with no deploy at all if a wildcard matched both names;
- the column was renamed while a column list left it out;
- the database was moved by `pg_dump` and adopted. The same move could hide `name`, or send `ssn` as `name` to a query that never
  mentioned it;
- the partition in which the mask had been noted was dropped, and the column renamed, while no config read the table;
- the record could not be written, and the nodes then lost their disks.

A restore or a lossy failover did as the dump did. Postgres gave a lost column's number to the next new one, which then went out under
the lost one's name.

## Cause

A mask was looked for only under its table's old name, and an unpublished column had no number to be found by. Elsewhere numbers
were trusted too far: every fresh server counts OIDs from 16384, and a dump closes the gaps that dropped columns leave. And nothing
waited for a mask to reach the record.

## Fix

A mask now says which database its numbers are of. There it is followed by OID and number, whatever the table is called and whether
or not the column is published. In a table that replaces that one, or in another database, it is matched by its last name. If that
name is gone as well, every new column is hidden, since any may be it. The first version took the old columns from the table's last
description, which is not kept while no config reads it. So each mask lists them itself. A table that lacks the masked name and has the later one,
as next year's table of a wildcard does, gets the mask too.

Renames that a query follows err the other way, because following the wrong column sends it. At each new epoch of the source, every
table is marked. In another database, its columns are then matched by name alone. In the same database, which may have gone back and
used a number again, a number counts if an untouched column proves it older than the break. Distrusting every number there was simpler,
but would have stopped following a rename that came with a lost slot.

A definition is held from the review that finds a masked column until the record lists it.

## What stays

No fix can cover a column that is added and renamed while no node can see or record it, if the disks are then lost. Postgres keeps no
former name, and does not wait for us. But no tablet is served while the record lacks a mask, and `status` says so after 10 s.

## Cost

A hold of one write to Postgres when a masked column first appears. A column can be hidden that need not be, and `status` then names it.
The state and the record have new fields, which earlier releases ignore.

## Test

`masks::*` in `crates/ingest/core/tests/postgres`.
