# Changes that gave nobody access waited as new grants do

**Found by** a tester of the fixes that followed 0.5.0.

**How it showed.** With `unordered: [directory]` and a denial, a shard's row with a new author stopped its readers while the directory was down. And while a shard was down, a grant that was shortened to two seconds did not end.

**Cause.** `unordered` took away the wait of the directory's own grants, but other lookups still waited for the directory's revocations. And every PUT in a lookup counted as a grant, though a timed lookup's rows also carry their times.

**Fix.** Nobody waits for an `unordered` tag's revocations. The compiler names the columns that only time a row. A PUT that replaces a live row, and changes only those, gives no access. A record does not have its row's data, so the row index keeps a
hash of the other columns for each live op of a timed lookup. A denial is filed ahead of its time, so its new row must also be in force.

**Cost.** One more key in the row index for each timed grant, with several sources only. A row that 0.5.0 wrote has no hash, so its first change still waits.

**Tests.** `nobody_waits_for_the_revocations_of_a_tag_that_is_unordered`, `new_times_for_a_grant_or_a_ban_wait_for_no_shard_but_other_terms_do`.
