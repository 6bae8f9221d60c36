# Undoing a refused deploy made the old config read a new directory

**Found by** a tester of 0.5.0, a model.

**How it showed.** A bad deploy came while a new, empty directory was down. When the leader undid it, every tablet lost its rows. `rollback` did the same.

**Cause.** The old text was compiled again for the present sources.

**Fix.** [A config has one stored meaning](../../decisions/deploys/one-stored-meaning.md).

**Test.** `undoing_a_refused_deploy_leaves_a_new_directory_unread` and `one_database_becomes_a_directory_with_shards_and_a_rollback_goes_back_to_it`.
