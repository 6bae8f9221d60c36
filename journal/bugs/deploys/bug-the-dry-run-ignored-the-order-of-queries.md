# The dry run ignored the order of queries

- **Found by** a model, in the test of what queries mean.
- **Showed:** Swapping two streams, or adding a last one with a mask, took a column from the app while `takes_rows_away` was false.
- **Cause:** It compared the two configs' queries as sets.
- **Fix:** A query is not covered by one that a later rival replaces, unless that rival replaces it in its own config too.
- **Test:** `a_column_that_the_order_of_queries_hides_counts_as_lost`.
