# `explain` cited a query of another table

**Found by** a review of 0.5.0.

**Cause.** A stream's queries that ask the same of the user share one route to their buckets, and the route kept only its first query.

**Fix.** A route keeps each of its queries with the table that it reads. `explain` cites the first that reads the row's table, and with no row the
first that fills those buckets. Two such queries of one table still share a citation.

**Test.** `it_takes_a_table_as_a_query_spells_it_and_cites_that_tables_query`.
