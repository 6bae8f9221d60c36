# The deploy that a restore asks for changed what NULL means

**Found by** a tester of 0.5.0, a model.

**How it showed.** The disks had lost a config of 0.4.1. Its unchanged text was accepted with the source's meaning.

**Cause.** Only empty disks noted the lost config's meaning. And the mark for a restored source always claimed the source's meaning.

**Fix.** [A config has one stored meaning](../../decisions/deploys/one-stored-meaning.md). Any lost config is now noted, and that mark keeps the last known meaning.

**Test.** `restored_disks_keep_the_meaning_of_a_config_of_release_0_4_that_they_have_lost`.
