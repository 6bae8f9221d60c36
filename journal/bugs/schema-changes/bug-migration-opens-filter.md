# A migration brings about what a deploy would refuse

Found by an independent test of the rules and access, by a model.

## How it showed

Under `… WHERE clearance >= 3`, `ALTER clearance TYPE numeric` gave every member the protected rows: a `numeric` is text to
a query, and text sorts above every number. `NOT private` did the same once `private` was text. A table with no `id` that
came to match a wildcard, or `DROP id` under `*`, left tablets with one row. `status` said Healthy each time.

## Cause

The review that knows the columns' types ran for a config that was proposed or pending, and never again. For the active
config, only names were checked.

Two of these would have passed a deploy too. A text column that is used as a condition was only a warning. And a wildcard's
tables were reviewed together, so a column that was an integer in one and a `numeric` in another had no type to object to.

## Fix

Every review of the catalog now reviews each config (`Plan::faults`, `schema/faults.rs`). A definition with an error is
held, and *lapses* on the table at fault, as one that lacks a deciding column does: its rows stay as they were. Holding alone
would not do. The wrong rows would be in the bucket's log, and a download may include an op that a later one supersedes. When
the error goes, the table is repaired.

An error has a place in the text, but definitions are merged and shared by their contents, and have none. Holding all that
the query uses would be simple, but one mistake in a rarely used stream would freeze everyone who shares its `my_crews`
subquery. So the query is reviewed again with each of its tables hidden in turn. The tables without which the error goes are
at fault, and the stream's definitions that read them are held. If no table is, its data definitions are. This needs nothing
from the checks themselves, so it covers any that is added later.

A wildcard is also reviewed with one kind of match at a time, and text as a condition is an error, as it is in Postgres.

When every bucket gets a new name, the stored config is proposed again. An error used to keep it pending, so nobody was
served. It now becomes active, and only the definitions concerned are held.

## Cost

- A running config with such an error is held after an upgrade, until it is mended. We chose that over holding only errors
  that are new, which would have left existing leaks open.
- `WHERE flag` on a text column is refused even if it holds only '0' and '1'. Write `flag = '1'`.
- Each change of the catalog costs one review of each config. Nothing is added for each row.
- A leader of an earlier release does not know of the hold, and releases it while it leads.

## Test

`faults::*` in `crates/ingest/core/tests/postgres`.
