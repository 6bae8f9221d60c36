# A renamed MySQL table emptied tablets

Found by a model, in the test of the connectors. After `RENAME TABLE jobs TO old`, every tablet lost its jobs, where on Postgres
it keeps them.

MySQL shows a login no lasting id for a table, so the catalog cannot tell a rename from a drop. The binlog can. The stream now
keeps each renamed table's present name in its cursor, and the table is described as unusable while it lives on under that.
Holding the readers of every missing table was not tried: a drop would then revoke nothing.

Test: `a_renamed_table_keeps_its_rows_and_a_dropped_one_does_not_on_mysql`.
