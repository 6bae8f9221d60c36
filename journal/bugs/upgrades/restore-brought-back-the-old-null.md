# Restored disks brought back PowerSync's meaning of NULL

**Found by** a tester of 0.5.0, a model.

**How it showed.** A text of 0.4.1 had been deployed again with the source's meaning. Disks from before the upgrade served at once, with the earlier one.

**Cause.** The record's mark had the meaning, but only the text's hash was compared.

**Fix.** [A config has one stored meaning](../../decisions/deploys/one-stored-meaning.md).

**Test.** `an_id_tells_one_text_under_two_meanings_apart_and_so_does_that_of_release_0_5_0_where_it_can`.
