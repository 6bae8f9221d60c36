# Collations were all read as one, and denials followed none

- **Found by** a model, in a test of [the change that made operators follow types](../../decisions/queries/operators-follow-types.md).
- **Showed:** Under `latin1_swedish_ci`, `müller` equalled `muller`, which opened a mask or dropped a row. `bans.who = auth.user_id()` was refused under
  MySQL's default collation, so an upgrade held it and its bans stopped. The `lower(…)` that the refusal advised let `ann` past a ban on `ánn`.
- **Cause:** Every `_ci` collation, and every locale of MongoDB, was taken for Unicode's default. The nodes that follow a denial know no types.
- **Fix:** The leader reads each character's weight from MySQL, and gives MongoDB's options to ICU. A denial's lookup files a collated row under its key and under
  a loose spelling of it, with a note of the collation. A node looks under both, and compares by the note.
- **Tests:** `each_collation_hides_what_it_hides_in_the_source_on_mysql`, `a_collections_collation_hides_what_it_hides_in_the_source_on_mongodb`.

| Option for denials | Outcome |
| --- | --- |
| Advise a function that folds | The everyday form would still be held at an upgrade |
| Store collations in the catalog | `ALTER TABLE` would need a deploy |
| A marker in the lookup that says how to fold | Every ban would wake every session |
| File rows under the folded key alone | A node of 0.4.0 would miss them during an upgrade |
| **Both keys, and a note in the row** | No fingerprint changes, and older nodes ignore the note |

**Cost:** on every source, a denial's key that has a capital, an accent or `ss` takes a second lookup. A leader reads 130,000 weights once for each collation.

**Left:** only the leader has the weights. So a denial under a language's own rules is refused, and one under `general_ci` holds in doubt.
At first such a row put its whole list in doubt, so `ann` lost every row to a list of `ánn`'s. It now denies only what it names.

**A bug that this made:** it put a MongoDB collection's collation in its revision, which the stream does not know. So each write looked like a migration and began the copy again, and a busy collection was never served.
A model found that in a test of the connectors, before any release. The collation is now in the columns' type, which only descriptions compare (`on_mongodb_a_collection_that_gains_a_collation_follows_it_and_is_streamed`).
