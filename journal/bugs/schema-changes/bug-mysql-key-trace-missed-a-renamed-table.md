# On MySQL, a swap of key columns was missed while the table had another name

**Found by** a model that tested [the trace of a key's columns](bug-mysql-key-swap-changed-the-ids.md).

**How it showed.** `RENAME TABLE jobs TO tmp`, a swap of the key's names in `tmp`, and a rename back gave rows each other's ids, with no hold.

**Cause.** The trace went by the table's name, and the stream did not report renames of tables.

**Fix.** The stream reports them, and the trace follows the table. What is done under another name counts only when the table comes back, so a migration of an archived table does not touch the one that has replaced it.
Tables that are set aside while their readers are held are traced too.

**Test.** `ids_outlast_a_swap_of_the_keys_names_under_another_name_of_the_table_on_mysql`.
