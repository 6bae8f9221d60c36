# A mask forgot a copy of its table

`ssn` is renamed to `old`, the table is copied to `persons`, and the query moves there. `SELECT *, name AS ssn FROM persons` then sent `old`.

A table with a mask of the same name counted as a copy if it had half of the pinned columns, and only if the mask was a constant or made from the column itself. So the values
also got out if the mask had a new name, or if most columns did. Each of those limits had been added to spare an innocent table.

| Option | Verdict |
| --- | --- |
| Drop those three limits one by one | The rule would still guess from looks, and `CREATE TABLE … AS SELECT` can give any looks. |
| Trust a new table while every masked one is intact | The copy can be renamed instead. |
| Leave out every column of any later table, with a problem in `status` | Safe, but tablets get rows of nothing but `id` for an ordinary deploy. |
| **Refuse the deploy, and print the columns to list** | Taken. It costs one edit, and the operator is there. Leaving out is the fallback for a table that comes after its deploy. |

Three things are exempt, since they hide nothing that was hidden. A pin of a value that never had a column, such as `'todo' AS kind`, makes no table suspect. Nor does a value that has neither a
column's name nor an earlier mask's. And columns that the stream is sending already stay, so that adding a mask to `SELECT *` is never refused.

A value that is made from other columns can become a mask late, when a migration adds a column of its name. Tablets have the other columns by then, so they stay. Our first version
exempted every active definition for that reason, and so missed one that was active before its table existed. It now asks whether the definition has met a table before.
