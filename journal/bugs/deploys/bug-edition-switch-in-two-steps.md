# A change of edition reaches tablets in two steps

Found by an independent test of the rules and access, by a model.

## How it showed

While a deploy from edition 3 to 2 was pending, a migration added and filled `_note`. One checkpoint had the new config and still
showed that column, which edition 2 hides from `*`.

## Cause

A definition keeps its buckets across editions if no column tells the two kinds of `*` apart when it is deployed. If one had appeared
by the switch, its table was only checked in the background, which holds nobody until the first difference is found. A takeover of
another definition on the same table could even cancel that check. Changing `unstable_sqlite_expression_engine` took the same path,
for extracted JSON.

## Fix

The switch has those tables repaired, in the same entry and after the takeovers, so their readers are held until the rows are the new
config's. The deploy shows as finished only then.

## Cost

Such a deploy holds those readers for one copy of the table, even if no row turns out to differ.

## Test

`deploys::a_column_that_comes_while_a_change_of_edition_is_pending_changes_with_it` in `crates/ingest/core/tests/postgres`.
