# One table's name stopped every checkpoint

Found by an independent test of the clients, by a model.

## How it showed

In a `SQL_ASCII` database, a table that was neither synced nor published got a name in Latin-1. No commit reached any
tablet from then on. A byte that `WIN1252` does not define did the same, and so did an enum's label.

## Cause

A description has every table's name in one JSON value, and Postgres fails the statement if it cannot send that as UTF-8.

## Fix

Every query that returns JSON now replaces such bytes. For `SQL_ASCII` the value comes as hex, and is decoded lossily, as
names in the stream are. For other encodings of one byte a character, a connection first asks Postgres which bytes it
cannot convert, and has those translated. A table that is synced under such a name cannot be copied, which holds only its
own readers.

Encodings with several bytes a character, such as `EUC_JP`, have too many gaps to list this way, and are not covered.

## Cost

One more round trip for each new connection. In those encodings, a description is converted once more.

## Test

`a_name_that_cannot_be_printed_stops_no_other_table`. Before, its write was never published.
