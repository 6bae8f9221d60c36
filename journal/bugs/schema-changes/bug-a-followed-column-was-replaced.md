# A followed column was replaced under its new name

- **Found by** a model, in a test of the same fix for tables.
- **Showed:** A column was renamed, and followed. A later migration changed its type in the usual way: it renamed it again, and added a new one in its place. The query went on reading the retired column, so a removed user got new rows.
- **Cause:** Following ended only when the name in the query was taken.
- **Fix:** It also ends when the name that the column has just left is taken by a new column. Readers are then held until a deploy.
- **Test:** `a_followed_column_that_is_replaced_under_its_new_name_holds_its_readers`.

Following the new column would be a guess, since no query has ever named it. **Left open:** the same on a table or column whose middle name the leader never saw, and a mask whose table is renamed and rebuilt unseen.

My first version ended it whichever column took that name. A test of output columns then failed, as rows lost a value that a view would have kept. So an older column that takes
the name still leaves the query on the retired one.

[A later fix](bug-a-successor-left-only-dead-rows.md) replaced this one.
