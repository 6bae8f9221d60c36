# One shard's trouble

A hold names a definition, and all shards write the same definitions. So a migration or a repair of one shard stopped the readers of all. A cold start waited for every source, too.

## A held shard is kept open

A shard with a hold is treated like one that is inside a commit (`writer/open_shards.rs`). Each bucket that it has written since it was last right at a checkpoint is in a
[touched set](touched-sets.md), and only those buckets' readers wait. Any other bucket has the shard's rows as of that checkpoint, which is what a tablet sees of a shard that is down.

- The set is kept for every shard all the time, since a hold can be raised after the rows that it must hide. It goes into the log only with an entry that does not publish.
- A row that the repair has yet to reach touches nothing. So the shard must count as down for all that rests on its markers: write checkpoints, the sources that depend on it, and moves to it.
  With `tenants` that stops only its own users' write checkpoints. Without, it stops everyone's, where it used to stop those of the table's readers.
- The old hold on the definition is the fallback whenever untouched buckets may be wrong too: after an activation, a cold start, or a new leader that finds unpublished entries, and when types differ between shards.
- A shard's bulk changes are never deferred. Its later commits would be touched, and so gain nothing, and shards that fall behind in turn leave a tablet that reads them all no checkpoint.

Rejected: waiting only if a bucket is touched *and* its definition is held. It would spare the shard's readers of other tables. But a tablet that reads an untouched bucket of the held table, and a touched one
of another, would see the shard at two moments.

## A cold start

Restored disks may have lost commits that tablets have seen, and only a source's own stream can show that. A source that stays down for three seconds is therefore noted in the log as *away*, and is read again
only after a marker that names it has come through the first source (`pipeline/absence.rs`). If the first source's stream goes on from the log's end with no such marker, no lost log can have read it.

A source that fails together with the nodes leaves no such proof, and is still waited for. The first source must be Postgres, whose stream is sure to bring every marker.
