# A MySQL shard on a replica held another shard's new table for ever

**Found by** a model that tested [the hold of a shard's new table](bug-a-shards-new-table-outran-a-lost-name.md). Release 0.5.0 does not have it.

**How it showed.** One of two MySQL shards was read-only. The other got a new table beside a mask, or dropped the masked column, and none of its writes reached tablets again.

**Cause.** The hold waited for `Markers::complete_as_of`, which also needs the server to be confirmed as the primary. A replica never is.

**Fix.** It waits for `Markers::read_past`: a later marker has come through, and a later check of the address has ended, whatever role it found. The check still ends the session if the address leads to another server.

**Cost.** A migration that the replica has yet to receive is not waited for, since a replica cannot tell what it lacks. Nor is one on a successor of a server that is still being read but takes no new connection. Both count as made after the new table.

**Test.** `a_read_only_shard_does_not_hold_anothers_new_table_on_mysql`.
