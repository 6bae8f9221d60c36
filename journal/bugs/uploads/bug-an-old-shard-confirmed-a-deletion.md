# An old shard confirmed a deletion

**Found by.** A tester of 0.5.0.

**How it showed.** A deletion that reached a tenant's former shard counted as stored, and the row came back.

**Cause.** A missing row was taken for a deleted one.

**Fix.** The option `isHome` is asked just before the commit. The manual says how to route uploads, and to copy receipts
in a move. Refusing each deletion of a missing row was rejected, since two users who delete one row would lose the rest
of a transaction to the office's list.

That left the default unsafe, since a shard's tables do not say that it is one. Now the leader notes it in its record, which any role may read. On a shard with no `isHome`, `check` fails, and an upload that
deletes a missing row throws, so it stays queued. To require the option everywhere would have broken every backend of one database.

**Cost.** A backend with no `isHome` reads the record once for each upload that deletes a missing row. On a shard, that device uploads nothing more until the option is set.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a deletion that reaches…" and "a shard whose backend lacks…", and `the_record_of_a_shard_says_that_it_is_one`.
