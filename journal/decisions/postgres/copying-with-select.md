# Copying with SELECT

## The problem

A copy and the stream must give the same text for the same value, or a later comparison finds differences that are not
there. The aim for speed was 500,000 rows/s.

## Options

1. **`COPY` in binary.** Not built. It needs a second decoder for every type, and cannot print an extension's types.
2. **`COPY` as text.** It escapes its output, so each byte must be scanned, and some values copied.
3. **`SELECT` by the simple query protocol.** Chosen. Each value is the type's own output after a length, which is what
   pgoutput sends. A row is a slice of the receive buffer, and one small function reads both layouts.

The plan was `COPY`, on the belief that it is the fast way out of Postgres. It was no faster here. A million cached rows of
about 300 bytes, on Postgres 15 over loopback, on a shared 32-core machine at a load average of 18 to 37:

| Method | Connections | Thousand rows/s, each run |
| --- | --- | --- |
| `COPY` through tokio-postgres, rows only counted | 1 | 537; 411; 463; 693 |
| `SELECT`, every value decoded | 1 | 599; 616; 453; 691 |
| | 2 | 1,082; 1,066; 983; 1,531 |
| | 4 | 1,567; 2,084; 2,148; 2,553 |
| | 8 | 1,921; 2,841; 3,981; 3,387 |

## Locks

This was the first design. It blocked migrations, and [has been replaced](copying-without-a-slot.md).

A table that is rewritten after the snapshot reads as empty, with no error. Every connection therefore locks every table
when it imports the snapshot, and then the tables are described twice: in the snapshot, and on a new connection. One
description is not enough. The snapshot's misses a rewrite that came after it, and the present one misses it too if the
caller also described the table after the rewrite. The test tries both orders.

Locking later, as each connection reaches a table, would put it behind any DDL that is waiting for our other connections.
Postgres cannot see that deadlock, since part of it is in our process.

## Seeing DDL

Comparing two descriptions misses a change that was undone between them, such as a table that left the publication for a
second. So a description includes the OID of the membership row, and the `xmin` of the publication's row and of each
partition's attachment. `VACUUM FREEZE`, and `VACUUM FULL` of the publication catalogs, leave those alone on 14, 15 and 18. A
poll takes 5 to 8 ms for one table, and 36 to 63 ms for 501.
