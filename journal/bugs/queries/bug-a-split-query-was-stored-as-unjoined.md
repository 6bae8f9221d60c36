# A query that was split for a denial was stored as unjoined

## How it showed

One of 440 random queries passed `validate`, and then the leader stopped at each start: "sync config 1 does not compile as it did when it was deployed". The smallest is
`WHERE doc IS NULL AND doc NOT IN (SELECT doc FROM bans)`, alone in its stream.

## Cause

A deploy stores the names of the streams in which something is joined, and each node compiles the others with no joins. That takes for granted that a stream with no join is the same either way.
`NOT IN` splits a branch into cases before [its anti-joins](../../decisions/queries/denials-at-ingest.md) are made, and a case whose value must be NULL drops its anti-join. So a branch could be split and have no join at all.

## Fix

A branch is split only if some case keeps an anti-join. Storing the names of split streams too was the other choice, but those would then count as joined at every later deploy.

The tests' compiler now also compiles each config as a deploy would store it, and compares the fingerprints. That covers the random configs that are checked against SQLite.
`denials::a_denial_by_a_value_that_must_be_null_compiles_alike_once_it_is_stored` failed before.
