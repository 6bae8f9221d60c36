# Rows that were streamed otherwise than they were copied

Both were leads of an independent test of Postgres as a source, by a model. A later test by a model reproduced the first,
and the second repeated on Postgres 15.4.

A row with no key is known by its printed values. If its delete prints them otherwise, it finds no record, and the row
stays on tablets for good.

| | `lc_monetary` | A default that was added later |
| --- | --- | --- |
| Trigger | The setting changes, by a reload or for our role | `REPLICA IDENTITY FULL`, no key, `ADD COLUMN … DEFAULT`, and then a delete or update of an older row |
| Cause | It is the one printing setting that sessions do not pin, and no probe read it. Keyed rows kept the old form too. | Postgres streams NULL for a column that the stored row lacks. It is right again on 15.6 and 16.2, which were both run. |
| Fix | A table with `money` is described with the locale, and copied when that changes. Copies read under the described locale, and a new stream takes the probe's. | On those releases, an old row with NULL in such a column makes the table's readers wait for a copy. |
| Cost | One copy of each such table | One copy for each such write, until Postgres is upgraded |
| Test, which failed before | `a_table_with_money_is_copied_when_lc_monetary_changes` | `a_keyless_row_that_is_older_than_a_columns_default_can_be_deleted`, run on 15.4 |

Pinning `lc_monetary` to `C` would change what existing tablets show, and the scale of some currencies. Filling in the
default ourselves would be wrong for a row that really has NULL there, which looks the same.

The stream at first still followed a reload. In a backlog, which needs no probe, rows in the new locale could thus be published for a second beside rows in the old one.
A stream now keeps its first locale, and a probe that finds another starts a new session. The test checks that the stream was replaced, since not every machine has two
locales that print differently.
