# On MySQL, an online rename of a key column after a logged one held its readers

**Found by** a model that tested [the trace of a key's columns](bug-mysql-key-swap-changed-the-ids.md).

**How it showed.** A logged statement renamed `n` to `m`, and a later online change renamed `m` to `k`. The readers were held until an operator acted.

**Cause.** A trace ended only at a review that found no copy due. The next review came with the next DDL's copy, so the old trace overruled the catalog. With both changes in one copy, the trace
also named a column that had gone.

**Fix.** The copy that takes the stream past the DDL ends the trace. Within one trace, the catalog's guess stands for one column whose logged name has gone, if the log confirms the others.

**Test.** `ids_outlast_an_online_rename_after_a_logged_one_on_mysql`.
