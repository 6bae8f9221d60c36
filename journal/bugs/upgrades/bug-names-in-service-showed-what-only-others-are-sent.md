# Names in service showed a column that only other users are sent

- **Found by** a model, in a test of [the last fix](../queries/bug-a-left-out-column-named-another-bucket.md).
- **Showed:** Readers got reports without their author, and administrators got them whole. After the upgrade from 0.4.0, each reader's buckets of profiles were still named by those authors.
- **Cause:** A definition in service kept its names if any query sent the column, to anybody. So did one that looked any row up by `id`, even by a parameter that the client chooses.
- **Fix:** The query that sends the column must cover the subquery: each of its conditions and keys must be one of that one's. A user's own row is one whose `id` is a claim.
- **Test:** `a_column_that_only_other_users_are_sent_is_sealed_in_service_too`.
- **Cost:** Those buckets are downloaded once more. So are those whose covering query has a subquery itself, which is not followed.

Sealing whenever some query leaves the column out is less code. But it renames every bucket of an app that has a directory of members beside each user's own memberships, and hides nothing from her.
