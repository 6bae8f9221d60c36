# The dry run missed new ids, and the release of a column that a pending mask kept back

**Found by** a tester of the fixes of 0.5.0. The dry run said that nobody gains or loses anything for two deploys that did. One went from
`SELECT *` to `SELECT *, id`, on a table whose rows had ids of their keys. The other rolled back a pending mask, after the migration had added
the masked column.

**Cause.** The dry run bound both configs to the table as if it had no past: `*` gave every column, and took its ids from `id`.

**Fix.** Both configs get the table's rule for ids, as the writer gives it. A column that is kept back counts as one that is not synced yet.

**Tests.** `rows_that_go_from_their_keys_to_a_later_id_are_lost_and_gained` and `calling_off_a_pending_mask_gives_the_column_that_it_kept_back`.
