# A plain bucket named what its sealed twin hid

- **Found by** a model, in a test of [sealed names](bug-names-showed-hidden-values.md).
- **Showed:** One query sent open reports whole, and another masked the author of anonymous ones. A reviewer got the sealed bucket, and beside it an empty one named `["bob@example.com"]`.
  The key of a joined parent that no query syncs was plain too.
- **Cause:** Each query was judged by what it alone sends. But a tablet is told of every bucket that its grants lead to, with rows or without.
- **Fix:** A part is sealed if another query hides the same column of its key, or masks a value that comes from the same lookup, through trees too. An unsynced parent's key counts as left out.
- **Test:** four more configs in `a_name_has_no_value_that_the_query_hides`.

| Option | Outcome |
| --- | --- |
| Leave empty buckets out of checkpoints | One open report would still pair a plain name with a sealed one |
| Seal both alike | They would share a bucket, in which an open report names the author of the rest |
| Seal every part that comes from a lookup | Every tablet would download everything |
| **Seal both, with different keys** | The catalog marks a part whose rows show the value, and that goes into its key |

**Cost:** such a twin's buckets are downloaded once more. A definition in service keeps the plain key of an unsynced parent until it is edited, as it does the user's own crew.

Another model then found a denial by a column that `*` leaves out, since it is newer than a mask. The plan cannot know which those are, so beside a mask any column that only `*` sends is sealed,
unless it holds the user's own grant.
