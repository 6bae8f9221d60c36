# Values that name objects

## The problem

A `regclass` value is an OID that is printed as a name. Renaming or dropping the object changes the value and writes no row, so tablets kept
the former name. The same holds for the ten other `reg` types and `aclitem`. The manual admitted it, which was no fix.

## Options

| Option | Verdict |
| --- | --- |
| Store each object's version in the description, as for enum labels | A database can have 100,000 relations, and the description goes into the log. |
| One hash of the whole catalog | Every `CREATE TABLE` would cost a copy. |
| Ask the table which OIDs it holds | A scan and a lock at each description, and it misses what open writers hold. |
| Note the objects as rows pass | The most exact: an unrelated drop would be free, and temporary objects could be followed. It needs new state fed by every copy's workers. Not built. |
| **The highest OID, and a hash of the names up to it** | Chosen: 20 bytes a column. New objects are above it and cost nothing. |

The names are hashed as Postgres prints them, so a schema's name and a function's argument types come for free. A changed hash takes the path
of a renamed label: a changeover for open writers, then a copy. The list itself is in memory only, and is read only for kinds that a described
column has. With no such column, the probe, the description and what is stored are as before. A table whose read column has no digest yet is
copied once, since it may already be wrong.

## What a comparison of two descriptions misses

| Between them | What shows it |
| --- | --- |
| An object is created, named by a row, and dropped; or renamed, named, and renamed back | Every streamed name is looked up in the list. |
| A new object is named, renamed, and its name given to another | Until the stream passes the description, only objects up to the earlier highest OID are trusted. |
| Two objects swap names, are named, and swap back | A second hash, of `xmin`. If it differs, no name is trusted in that window, and a running copy starts again. It causes no copy by itself, because `TRUNCATE` and `REINDEX` change it. |
| An object is listed by a description, and is gone by the next probe | The probe's fingerprint includes the last description's digests. |

## What is left

- A row that names a temporary object keeps that name after the object has gone. Watching them would copy at each temporary table.
- Roles have no `xmin` that we may read. Two roles that swap names and swap back between two probes, with a write between, go unseen.
- Once OIDs have wrapped around, a new object can fall below the highest, and costs a needless copy.
