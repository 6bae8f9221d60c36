# Holds for one tenant

## The problem

With a schema for each tenant, one query with a wildcard serves them all. A hold covered a definition, so a new tenant whose migrations had stopped before a filter's
column, or one tenant's locked table, stopped every tenant's tablets until someone acted. Two shared cases showed it: no checkpoint in 15 s, for live and fresh tablets. Even with nothing wrong,
300 migrations in turn made another tenant wait 2.1 to 4.5 s.

## Options

| Option | Verdict |
| --- | --- |
| A definition for each matched table | Renames every bucket, so every tablet downloads again. A config would also change with the catalog. |
| List the buckets that the table has rows in, from the row index | Needs a read of the table's records, and misses the buckets that its copy is about to fill |
| Have nodes work out from a table's name which buckets it feeds | Every node would bind the rules to the source's tables, which only the leader knows |
| **A pattern: the parameters that the table's name fixes** | Built. The leader evaluates each key that reads only `schema()`, `table_name()` or `table_suffix()`. A node needs one search of a set for each shape of pattern. |

A table's `readers` keep their earlier patterns for as long as it needs a copy. So a partition that moves from one tenant's parent to another's holds both.

## What relied on a hold being whole

- **Parking.** A table that had left kept its rows if all its readers were held. With Birch held, a dropped Cedar would have been parked and served. It is now parked only if its own buckets are held.
- **A repair of everything** publishes nothing, so that the last checkpoint serves everyone. A definition now counts towards that only if none of its tables is left to serve.
- **Faults.** The review blames a pattern, and not a table. Ingest now groups the matching tables by their columns, and takes out the rarest groups until a deploy would accept the rest.
  It then puts back each group that was not needed, so a tenant that is merely ahead in its migrations is not held.
- **The 10 s after which a hold is a problem** are counted for each pattern. A rolling migration would otherwise be one long hold.

## A trap

The first idea was to take every *bound* key that reads no column. But a column that a table lacks is bound as NULL, so exactly the tables that need a hold would have seemed to feed no bucket.
Whether a key is fixed is therefore decided on the query as written, and only its value comes from the bound form.

## Left whole

Denials, joins that ingest keeps, sealed names that mix the tenant with a column, and the brief hold after a table with rows is dropped. The end of any hold still wakes every session.

Tests: `tenants.rs` in ingest's Postgres tests, and a property test of patterns against parsed JSON.
