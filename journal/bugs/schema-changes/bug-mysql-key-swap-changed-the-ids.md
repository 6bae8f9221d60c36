# On MySQL, a swap of two key columns' names gave rows each other's ids

**Found by** a tester of the fixes that followed 0.5.0.

**How it showed.** Under `SELECT *` on a table with the key `(a, b)` and no `id`, a swap of the two names turned `[1,2]` into `[2,1]`, with no hold. A new column of a dropped key's type and place changed the ids too. A queued upload then edits another row.

**Cause.** Only two descriptions were compared. After a swap the catalog is as after a move of one column and a key in the new order. After a replacement it is as after a rename.

**Fix.** The logged DDL decides. The stream reports each renamed and dropped column, and the table keeps a trace: its rule from before the DDL, and what each of those columns is called now. The description may be ahead of the
stream, and a guess may have been made from it. But the table is held until its copy has taken the stream past that description, so the trace replaces the guess before any tablet sees it. A swap keeps the ids, and a dropped column holds the readers.

A logged statement that both renames and moves a key column no longer holds them.

**What no reader could know.** The binlog may lack the DDL, or have it on another table that is then swapped in. A copy shows nothing of which column its values came from. The two catalogs are then all that there is, and they are those of the harmless migrations above.

**Tests.** `ids_outlast_a_swap_of_the_keys_names_on_mysql`, `a_new_column_in_the_place_of_the_key_holds_its_readers_on_mysql`, `known_issue_an_unlogged_swap_of_the_keys_names_changes_the_ids_on_mysql`.
