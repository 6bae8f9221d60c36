# A deploy left the wrong query on top

- **Found by** a model, in the test of what queries mean.
- **Showed:** A stream gave a row whole, masked, and whole again. After a deploy removed the third query, tablets still showed the whole row.
- **Cause:** Equal outputs are stored as one, so the takeover saw no difference. The check of the order knew a query only by its definition and columns.
- **Fix:** Queries that this leaves alike are also known by their contents. Doing so for every query would repair a table at each edit that changes no row.
  The upgrade checks each table that has rival queries.
- **Test:** `the_last_query_wins_when_one_of_two_with_the_same_columns_changes`.
