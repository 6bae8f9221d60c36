# A migration of many tables stalled everyone for longer

**Found by** the case load/many-tables, which adds a column to each of 2,000 tables. It allows a bystander a wait of 1 s.

## How it showed

It first failed on a busy machine, where 0.4.0 failed too, and we wrongly put it down to the load. On a quiet one, taking turns, 0.4.0 waited 0.54, 0.76 and 0.76 s, and b281efb5
waited 1.25, 1.11 and 1.83 s.

## Cause

Three quarters of that time was Postgres's, and its two busiest functions wrote and parsed JSON. The catalog's locale columns differ between versions, so `describe.sql` reads them through
`to_json`. It did so for each of 22,000 text columns. The fix for `lower` under the collation `C` had added several more such conversions to each.

## Options

| Option | Outcome |
| --- | --- |
| Judge every collation once in each description | There can be over a thousand, so every small description would pay. Not built. |
| A query for each version of Postgres | It needs no JSON, but is three texts to keep alike. Not built. |
| **Read the default collation once** | Chosen. Only a column with its own collation is still looked up by itself. |

[The times after the fix](../../measurements/what-the-fixes-of-0-4-1-cost.md#two-stalls) are with the other costs.

## Test

`the_databases_locale_is_not_read_for_each_column` counts reads of `pg_database`. Without the fix there were 2,045 for 1,000 columns.
