# The upgrade's sealing ended a hold

- **Found by** a model, in a test of the upgrade from 0.4.0.
- **Showed:** 0.4.0 held the readers of a renamed table. The new leader deployed the config again to seal its buckets' names, and tablets completed a checkpoint with none of that table's rows.
- **Cause:** That deploy waived every obstacle, since what is wrong in a config is held. But a missing table holds only a definition that was served from it, and the sealed one was new.
- **Fix:** It neither begins nor becomes active while a definition that it would replace is held for a lost table. Carrying the hold over would seal the other definitions sooner, but would retire the buckets that the held tablets have. Waiting for every missing table would never seal beside one that has never existed.
- **Test:** `sealing_waits_for_a_lost_table_and_ends_no_hold`. None covers a table that is lost in the middle of that deploy.
- **Cost:** All names stay as 0.4.0 had them until that hold ends.
