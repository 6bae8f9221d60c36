# One MongoDB collection or connection stopped everyone

Found by a model, in the test of the connectors.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A proxy loses the stream's connection | `getMore` had no deadline, and the driver has none | After a minute, `$currentOp` on another connection says whether the server has the request |
| A deploy names another database | The one stream was widened to the whole cluster, and refused | The stream leaves out what the user may not watch, and that is described as unusable |
| Updates to a capped collection on 7, or to one that is now a view | Each lookup failed, and put off the commit or ended the session | Such a collection is not looked up. Any other may put off one commit eight times, and is then compared. |
| Two updates in a clustered collection | `$in` scans from the lowest id to the highest | One query for each id, 16 at once |
| `defaultMaxTimeMS` | It counts all of a cursor's batches | Reads give `maxTimeMS: 0` |
| Invalid UTF-8 in a name inside an `_id` | The key had no text, which failed the scan | Its bytes are its text |
| `cloneCollectionAsCapped`, whose documents never came | Its inserts are marked `fromMigrate`, and streams leave those out | A collection that is created capped is compared |

Beside a clustered collection of 4 million documents, another tablet's commit went from 1.5–2.3 s to 0.11 s. Beside a refused one with
550 updates a second, the slowest went from 10 s to 0.2 s. A lost connection costs 60 s.

## Options

Those that were passed over were not built.

- A plain deadline on `getMore` would fail for ever at a long run of other collections' changes, during which the server says nothing.
  A shorter one than a minute would fail a batch of 16 MB on a link that copies manage.
- The stream could follow grants as they change. But a description might then call a collection usable before the stream has it.
  So the reach is fixed for a connection, and a change ends that.
- Comparing a clone at its `create` event is too early, since it is still being filled and ordinary reads ignore its lock. A read in a
  transaction heeds it. `showMigrationEvents` would show the inserts, but is not documented.

Tests: `crates/sources/mongodb/tests/on_mongodb/troubles.rs`.
