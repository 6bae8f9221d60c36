# An upgrade skipped the lookups on MongoDB

- **Found by** a model, in a test of the upgrade from 0.4.0. No release had it.
- **Showed:** Decimal keys stopped matching.
- **Cause:** They are now filed as numbers, where 0.4.0 filed text. The upgrade checked a collection only if its ids were synced, so a lookup kept the text.
- **Fix:** It checks every collection whose fields decide something.
- **Test:** `an_upgrade_checks_a_collection_that_only_a_lookup_reads`.
