# One table's description stopped all sync

**Found by** a model, in a reading of [an earlier fix](bug-migration-of-many-tables-stops-the-cluster.md).

**How it showed.** A table got 520 columns of an enum with 2,000 labels. Its description then needed an entry of over 64 MiB, so no tablet got another checkpoint.

**Cause.** A description has every label of each enum column, and is stored under one key.

**Options.** Splitting it over keys, or storing each type once, changes a stored form that earlier releases must read, for a table that hardly anyone has.

**Fix.** Past 60 MiB, such a table counts as one that cannot be synced. Its readers are held, and `status` and `validate` say what to change.

**Test.** `a_table_whose_description_outgrows_an_entry_holds_only_its_own_readers`.
