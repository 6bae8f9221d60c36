# Restored disks undid the deploy that gave tags their meaning

**Found by** a tester of 0.5.0, a model.

**How it showed.** One text was deployed again for a new directory. Disks from before that served at once, with the grants that were left in the first database.

**Cause.** The source's record knew a config only by the hash of its text.

**Fix.** [A config has one stored meaning](../../decisions/deploys/one-stored-meaning.md).

**Test.** `neither_empty_nor_restored_disks_change_which_database_grants_rows`.
