# A pending mask did not cover a table that the outgoing `*` met for the first time

**Found by** a tester of the fixes that followed 0.5.0. While a mask waited for the last tenant's migration, a tenant signed up. Its table was created with the secret column, which the active `*` sent. So did a new shard, and a table that was dropped and created again.

**Cause.** The columns that an outgoing `*` may give were listed by table, and a table with no list gave all.

**Fix.** Such a table gives what the others under its wildcard give. With none, it gives its key and what the pending config sends as it is. It never gives a name that the pending config masks. A stream that goes over to another table now limits its `*` too, since that may be the same table under its next name.

**What is left.** A document has no list of columns, so `*` on MongoDB sends a new field until the deploy ends. The two remedies that were weighed both hold that stream's readers for the whole deploy, whenever `*` gives way to a list.

**Test.** `masks::a_pending_mask_covers_a_table_that_is_created_in_its_migrated_shape`.
