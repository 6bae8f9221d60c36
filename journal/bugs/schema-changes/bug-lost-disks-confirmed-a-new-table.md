# After a loss of the disks, a shard's new table sent masked values

**Found by** a model that tested [the hold of a shard's new table](bug-a-shards-new-table-outran-a-lost-name.md). Release 0.5.0 leaks with or without the loss.

**How it showed.** One Postgres shard dropped `a` and renamed `secret` to `a`. The other got a table in the migrated shape. The disks were lost during the hold, or before both, and tablets got the secrets as `a`.

**Cause.** There were two.

- The record had the unconfirmed table as seen, by numbers that included `a`. That it was unconfirmed was only on the disks.
- A source was reviewed before the other's record had been taken up, so no other source seemed to have the mask.

**Fix.** The record's pins leave out unconfirmed tables, which so come back as new ones. And a source with no pin, no table and no review yet may have any mask, so a new table waits for it.

To record the set of unconfirmed tables was the other option. It changes the record's format, and a review that comes before the config could clear the set too early.

**Cost.** A source that has no synced table and is down can hold a new table beside a mask.

**Test.** `a_new_table_beside_a_mask_still_waits_after_a_loss_of_the_disks`.
