# Trees and denials are routes within a route

A grant on a unit should cover all units below it, and a deny list should take rows away. Both were refused. Users had to keep a
closure table with triggers, and could not write a denial at all.

## Where to work them out

| Option | Cost |
| --- | --- |
| Keep the closure at ingest | A move rewrites (subtree × ancestors) rows, and deletes within a cycle need a new derivation |
| Unroll to a fixed depth | Silently wrong past that depth |
| Search the lookups for each request (chosen) | A lookup for each unit reached. A move is two ops. |

The search needs no new stored form, and reads at the tablet's checkpoint like any lookup. Only the last option was built.
A tree and a denial are one mechanism: inner routes that take arguments and come to a set of rows.

## A denial by a column that is no key

`org = … AND author NOT IN (…)` cannot take a bucket of `org` away. Refusing it would refuse the most common deny list. So `author`
joins the key, and a lookup of the synced table lists each organisation's authors. A NULL key means no bucket, yet `NOT EXISTS` keeps
such a row, so the key is the pair `coalesce(author, 0)`, `author IS NULL`. By `id` that is a bucket for each row, and gets a warning.
Most such denials are now [kept at ingest](denials-at-ingest.md) instead.

## A list, or a lookup for each bucket

For 10,000 buckets and 4,000 blocks, lookups by user and unit would be 10,000 more, which is over the limit. Nested loops over the
user's list would be 32 million steps, and the limit is one million. So a list that is reached from the user is read once, into a hash
set: 5 lookups in all. Any other is looked up by key, since it may be everybody's. `NOT IN` is three denials: a match, a NULL in the
list, and a NULL value beside any row.

## Failing closed

Everything before rested on "a missing row grants less". For a denial it grants more. Each place where a row can go missing needed an answer:

| A row is missing because | Answer |
| --- | --- |
| Its table is dropped, or a child is unpublished | The lookup is held. A denial's lookups have their own fingerprints for this. |
| An expression fails on it | It is filed as an unknown row, under its key if it has one |
| It has no key, or does not fit | It is filed under `[null]`, which every reader of the lookup also reads |
| A comparison misses by type | The review's stakes are reversed, so a warning becomes an error |

Holding the lookup for one bad row was the other design. It would stop all other tables of those tablets too. Sending every failure
to `[null]` was simpler, but one user's over-long value would then have emptied everyone's tablet.

## What it costs

Sessions follow changes by counting paths, and counts do not add up through a cycle or a negation. So a change to any lookup of such a
query works out all of that user's buckets again. Other queries are followed as before. This has not been timed.

The dry run reads a lookup's table once for each level, so from the fourth pass it keeps lookups whole, within 128 MiB.

## Older nodes, and names

These forms need revision 2 of the language, which a node of 0.3.0 refuses. The check for such nodes was first in the admin route, but an
older node forwards deploys without it, so it is the leader's. One form changes its meaning: `FROM other_entry` inside a
`with` entry read a table. It still does in a stored config, and wherever the entry reads a table of its own name, as in
`projects: SELECT id FROM projects …`. Those are the configs in which it can have worked by design.

## Tests

`against_sqlite` draws trees and denials in any position. `trees_and_denials` in the operating tests compares every checkpoint with
Postgres while leaders are killed. Its tests failed when the hold for a missing table, the sign of a row that does not fit, and the
fall back from counting paths were taken out.
