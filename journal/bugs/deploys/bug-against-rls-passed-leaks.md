# `--against-rls` passed leaks

- **Found by** a model, in the test of what queries mean.
- **Showed:** It blamed the wrong one of two like queries, and ignored the policies of a child table.
- **Cause:** Like queries share a definition, which has one line. Tables were read through their root.
- **Fix:** It compiles a plan in which no two lines share a definition, and reads a table by the name in the query as well as by its root.
- **Test:** `each_query_is_judged_by_itself_and_by_the_table_that_it_names`.
