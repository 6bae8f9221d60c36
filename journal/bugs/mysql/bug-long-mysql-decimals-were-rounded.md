# Long MySQL decimals were rounded

**Found by** a model that compared rows with the source. `123456789012345678.91` arrived as `1.2345678901234568e17`, with no warning. We had copied that behaviour from PowerSync Service. Conditions, keys and ids already read every digit.

| Option | Verdict |
| --- | --- |
| Text for every `DECIMAL`, as for Postgres's `numeric` | Every price on every tablet would be downloaded again, with another type. |
| Text for every value of a column of over 15 digits | The same for `DECIMAL(19,4)`, the usual type of money, whose values nearly always fit. |
| A JSON number with all its digits | The tablet's SQLite rounds it. |
| **Text only where a real would lose a digit** | Chosen. A row that was right stays as it is. |

An app whose column is `real` casts the text, and sees what it saw before. A generated schema now gives `text` to a column of over 15 digits, also through `CASE` and `coalesce`.

A select list computes on the synced values, and to SQLite any text is greater than any number. So `amount > 0 AS is_credit` would have become true of a long negative amount. A decimal that is an operand there is
cast to a real, which is what it was before.

**Stored rows.** The revision of a table with such a column has a new mark, so the table is compared once at the upgrade, and its readers wait for that. With a disk of 0.4.1, a tablet that had two rows was sent only the rounded one again.

**`BIGINT UNSIGNED`** was at first left a real from 2⁶³ on. The same cure would have given `text` to nearly every id and foreign key of some frameworks' schemas, and had the readers of all their tables wait. Neither is needed.
Such a value is now text, and a generated schema keeps `integer`, under which SQLite gives 2⁶³ − 1 for the text as it did for the real. Its table is checked once at the upgrade, and readers wait only if a row differs.

Tests: `a_decimal_that_a_real_cannot_hold_is_sent_as_text_on_mysql` and `only_tables_whose_decimals_may_have_been_rounded…`.
