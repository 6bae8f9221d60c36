# MongoDB's record had no owner once it had moved

**Found by** a model, in a test of real processes. A running cluster was granted `_bucketsync`, and `_powersync_checkpoints` was emptied, as PowerSync Service does at its start. Ingest moved to
the new collection. After a later loss of every disk, the voters took their own archive for another cluster's.

A connection chooses its collection once, and the leader kept the witness's connection for ever. So it saw only the emptied one, took that for a teardown, and never wrote the owner.

The witness now gives up a connection on which it finds the record gone. Limiting every connection's life would do too, but would make a healthy leader depend on a free connection.

Test: `on_mongodb_a_record_that_moves_to_a_granted_collection_keeps_its_owner`.
