# A user's id is text, and also its integer

A token may have `sub: 7` or `sub: "7"`, and the column may be an integer or text. All four pairs have to work. A node computes a bucket's name from the
token, and knows no column's type.

| Option | Fault |
| --- | --- |
| File an integer under its text where it meets the id | Buckets are shared between queries. `owner = auth.user_id() OR owner IN (SELECT …)` would store each row twice, and a config of 0.4.1 would have all its buckets renamed. |
| Store with the config which keys are integers | One bucket for each user, but the fact goes stale at a migration, and a node of an earlier release drops a field that it does not know. Either would lose rows in silence. This was the first plan. |
| Follow the routes twice, once for each spelling | A query that compares the id with an integer and with text matches in neither run. An order would see the number. |
| **Make `sub` text, and look under the integer too** | Chosen. Nothing is stored, and no bucket changes. |

The price is one empty bucket or lookup for each bare column, for users whose id spells an integer of up to 64 bits. It counts towards no limit on
buckets or lookups. A key that the query casts or computes gets no second look. Other users pay one failed parse of their id.

A document's field and a JSON element can hold 7 and `"7"` side by side, and their sources tell them apart. There only a token that has the number
finds the number, as before, so no config in service gives a user with a text id new rows. An array of integers looks the same to a node, so it is
still refused beside the bare id.
