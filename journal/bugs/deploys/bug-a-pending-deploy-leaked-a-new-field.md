# On MongoDB, `*` sent a new field that a pending deploy omits

**Found by** the model that [fixed the same leak for tables](mask-came-too-late-for-its-migration.md).

**How it showed.** A deploy replaced `*` by a list of fields, and the app then began to write `pin`. Tablets got every pin until the deploy was active.

**Cause.** An outgoing `*` is limited to the columns that it has been giving, and no catalog lists those of a collection.

| Option | Against |
| --- | --- |
| Give only the fields that the pending config lists | The deploy's copy would take `title` from tablets before `title AS name` is served. |
| Hold the query | Every deploy that narrows a `*` would stop its readers for a whole copy. |
| Sample the collection at the deploy | A sample misses rare fields, and one that is taken late has the secret. |
| **Remember the names of the fields that have been met** | A lookup for each field |

**Fix.** The threads that evaluate `*` on documents note each name, and the table's state stores the names after a copy and at each reading of the catalog. They then stand for its columns. A name
that a dying leader had yet to store counts as new, which keeps a field back and never leaks one. For the same reason the end of a limit always copies the collection.

**Cost.** A read lock for each document under `*`, and a hash lookup for each field. I did not time that. The upgrade compares each collection under `*` once, to learn its names. A member that is new inside a known
field is still sent, as one in a JSON column is.

**Test.** `a_config_that_is_being_replaced_sends_no_new_field_on_mongodb`.
