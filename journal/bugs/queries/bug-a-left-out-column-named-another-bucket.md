# A column that was left out named another table's bucket

- **Found by** a model, in a test of [the fix for plain twins](bug-a-plain-twin-named-a-masked-value.md).
- **Showed:** `SELECT id FROM reports` left the author out. A second query sent the public profiles of those reports' authors. One profile was private, so no row had that address, but an empty bucket was named by it.
- **Cause:** Of the columns that a name's values come from, only masked ones counted, and only those of another table than the query's own.
- **Fix:** A column that is left out counts too, and so does another column of the same table.
- **Test:** five more configs in `a_name_has_no_value_that_the_query_hides`, and `a_column_that_no_query_sends_is_sealed_in_service_too`.

| Which definitions in service get new names | Outcome |
| --- | --- |
| None | The upgrade would leave the leak |
| All whose column some query leaves out | A directory of users often leaves out the organisation that each user's own row has. Every tablet would download everything, to hide her own organisation from her. |
| Those, unless some query sends the column | The first fix. Another model showed that a directory often has no such query beside it: 1,002 rows were sent where 2 had changed. |
| **Those whose column no query sends, unless it is of a row that is looked up by its id** | The rest are sealed when they are new or edited |

That model also found two more roads, which are now closed: a query of the same table that sends the column for other rows, and a second subquery that passes the value on.
A column that only an administrator's query sends counts as sent. So a definition of 0.4.0 keeps showing it in names until it is edited, or the column is masked.
