# The upgrade held streams whose queries were exact

Found by an independent test of the rules, by a model.

## How it showed

After the upgrade, tablets got no checkpoint until a deploy, for queries that give no row that Postgres would not.

## Cause and fix

The review judged by types alone. It now takes these too:

- a `citext` against a constant with no letter. A collation may ignore more than case, so it has a class of its own.
- a `numeric(10,2)` against a constant that is written as its values are, such as `'0.00'`
- a negated claim beside a comparison that fails without that claim
- `CAST(id AS text) AS id, *`, which masks nothing
- `at >= '2024-01-01T00:00:00Z'`, with a warning, since it can only miss rows

## Still refused

`status NOT IN ('done', 'cancelled')` with no such label stays refused. Postgres rejects it too, and a label that was dropped cannot
be told from one that was renamed, whose rows would be given out. `updated_at > created_at` in edition 1 can hold wrongly within a
second.

## Tests

`review::*` in the rules crate, with a near miss beside each form.
