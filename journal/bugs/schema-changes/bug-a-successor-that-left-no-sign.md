# A successor that left no sign

[The last fix](bug-a-successor-left-only-dead-rows.md) left four ways in which a query went on reading a table or column that had been retired.

| Way | Now |
| --- | --- |
| The slot or the disks are lost, and a successor has come and gone | A rename that no leader saw before such a break is always doubted. That replaces two guesses, one from the transactions that renamed tables and one from which columns were altered. A plain rename in that gap now holds its readers until a deploy. |
| A doubted column is only passed through | Its readers are held too. They were spared because 0.4.0 followed such a column, but they got a retired column's values. |
| A successor takes the name after the rename was seen, and is never written | The dead catalog rows are now counted for every followed name, whenever another column of its table changes or any table is renamed. We had thought this one harmless, as the successor had no rows. It is not: `ADD level int DEFAULT 9` gives every row a value with no write, and the column lives on under its next name. |
| A table takes the name along with the rename, and is dropped with no row streamed | Unchanged, and no wrong answer. The query gives what a view of the first table gives, which a test now compares. The name stands for no other table, so there is no other answer but a hold, and `status` lists the rename as a problem. |

For the last, we considered a doubt whenever a table's former name has more dead rows than the table has. The rows of a swap that was seen minutes earlier look the same, so a plain rename after
any swap or undone migration would hold its readers. We did not build it.
