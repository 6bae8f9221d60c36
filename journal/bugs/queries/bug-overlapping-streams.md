# A row that two streams give flipped between their columns

Found by an independent test of the clients, by a model.

## How it showed

A directory has `id, name, status` of all users, and a later stream has the user's own `email`. After an update of `status`, the
app showed `email: null`. A deploy that edited the directory did the same, for good.

## Cause

A client shows the copy with the highest op id. PowerSync Service puts every copy at each change, in the config's order. Ingest put
only those that had changed, in the order of their definitions' numbers.

## Fix

`overlaps.rs` keeps one rule: of two copies with different data that one config gives, the later query's has the higher op id. The
row's record has those ids, so a write puts an unchanged copy again only if it has been overtaken. That also mends old rows
whenever they are evaluated, and the first upgraded leader has each such table checked. `verify` reports an overtaken copy
as stale.

The active, pending and standby configs share buckets, so their orders are merged into one. A deploy's copy then leaves the rows
in the new order before the switch. If the new order contradicts the active one, no order serves both, and the table is repaired
at the switch while its readers wait.

## Designs that were dropped

- **Put every copy at each change.** It doubles the ops even when only the winning copy has changed.
- **One order over all definitions.** An edited definition sorts beside the one that it replaces, so each deploy would send the
  old buckets again. Two queries are now ordered only if some config has both.

The random test found a fault in the first version. A query of a standby whose order could not be kept had the same rank as the
first active query, and hid it.

## Cost

One more op for each overtaken copy. Adding a stream before another that overlaps it sends the later one's rows again. A row with
one form takes one more comparison.

## Tests

`overlaps::the_last_query_wins_whatever_is_written_or_deployed` draws random streams, edits, reorderings, rollbacks and changes of
leader, and checks every checkpoint. The model used to refuse any PUT of unchanged data, and now takes one that was overtaken.
