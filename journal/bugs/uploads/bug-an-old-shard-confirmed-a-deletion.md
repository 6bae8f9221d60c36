# An old shard confirmed a deletion

**Found by.** A tester of 0.5.0.

**How it showed.** A deletion that reached a tenant's former shard counted as stored, and the row came back.

**Cause.** A missing row was taken for a deleted one.

**Fix.** The option `isHome` is asked just before the commit. The manual says how to route uploads, and to copy receipts
in a move. Refusing each deletion of a missing row was rejected, since two users who delete one row would lose the rest
of a transaction to the office's list.

**Cost.** A shard's database does not say that it is one, so a backend without `isHome` still has this bug.

**Test.** `testing/sdk/uploads/tables.test.ts`, "a deletion that reaches…".
