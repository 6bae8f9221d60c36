# A stale dump was taken for a `pg_upgrade`

Found by an independent test of the operator's tools, by a model.

## How it showed

A dump of Postgres 15 was loaded into an 18 that had written more WAL. The leader followed it with no `adopt`, and tablets lost the
rows that were committed after the dump.

## Cause

An upgrade was known by a current record, a later version and a higher WAL position. A dump has the first two, and a busy server
gives it the third.

## Fix

It must also be at a known address, and the database and every followed table must have kept their OIDs, as `pg_upgrade` ensures.
A dump's tables get the server's next OIDs, so a server that has been in use fails this test, and a new one that of the WAL.

That still let in a new server at the old one's address, whose load had written more WAL and had given every table the same OID. A model reproduced it, in the second test below.
But `pg_upgrade` also carries the transaction counter over, before it makes the tables. So each table's row in `pg_class` must now be from a later transaction than the last that we streamed.

What remains is such a server whose counter is ahead too. It may have run more transactions before the load without using an OID. Or the old counter was within 2²⁸ of wrapping around.
An upgrade after more transactions than that, none of which we saw, needs `adopt`.

## Cost

An upgraded server at a new address needs `adopt`.

## Tests

`leaving::a_dump_on_postgres_18_at_the_same_address_is_not_taken_for_an_upgrade`, `a_dump_on_postgres_18_with_the_same_oids_is_not_taken_for_an_upgrade`, `an_upgrade_is_told_from_a_dump`
