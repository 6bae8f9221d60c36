# One group's totals were written in two ways

Both were found by comparing odd types and migrations with the source's own answers.

## MongoDB's equal numbers

`GROUP BY price` has one group for 7, 7.0 and the decimals `7` and `7.0`. The group's name was the same for all, but a counted group is also keyed by the id and the other columns of its row, and a decimal is
synced as its text. So there were up to three rows, each with a part of the count. Two of them had the id `7`, so a tablet showed just one: a count of 1 where MongoDB had 6.

| Option | Trouble |
| --- | --- |
| Key the group by its name alone, and keep the first member's columns | The row would depend on the order of writes, and go stale after a migration. |
| Keep the least spelling, as a `min` is kept | One more tree for every group, on every source |
| Leave out a document whose group is a decimal | Prices are a usual thing to group by. |
| In a row of totals, send a decimal as the number that it equals (chosen) | The column is a number there, and text in the rows that are counted. |

`mongodb::on_mongodb_equal_numbers_of_any_type_give_one_row_of_totals` failed before.

## A column that loses its scale

`ALTER … TYPE numeric` from `numeric(10,2)` rewrites no row, so a table is copied only if a query's expressions differ under the new type. They did not. But each member also stores how its sum is written, which is
with two decimals or with as few as it needs. So the sum's text went by whichever row was written last, and `verify` reported every row. The comparison now covers all that is bound of a group.

`groups::a_sum_is_written_anew_when_its_column_loses_its_scale` failed before.
