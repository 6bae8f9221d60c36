# Two queries gave the rows of two tables one id

**Found by** reading, as a sibling of the ids that clashed under a wildcard.

`SELECT * FROM stock` and `SELECT * FROM sold AS stock` each made ids of their table's key, so a tablet kept one row of two.

**Fix.** The check for clashes now covers all of a config's queries. Keys of different lengths pass. The test is `row_ids::two_queries_make_no_ids…`.

**What is left.** If the ids are the tables' own and happen to be equal, the row that was written last is shown, and not the last query's (`known_issue_rows_of_two_tables_with_one_id…`). To put the later row again, ingest would have to find it by its id and have its data. That means an index entry and a stored draft for every row of such a union, which would double its row index and keep its bulk jobs from being deferred, although most unions never have a clash.

Totals that share an alias with plain rows, or with another table's totals, had the same fault. A new deploy of that is refused, since a group's id is nearly always some row's too. A union of plain rows is not, since tables with one sequence are usual and right.
