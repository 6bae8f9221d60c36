# Buckets' names showed hidden values

- **Found by** a model, in the test of what queries mean.
- **Showed:** Reports masked their author and denied by that column. Each reader got them in the bucket `…[1,"bob@example.com",0]`. Keys that come from a
  subquery, a joined parent's keys, and the ends of timed grants went out in the same way.
- **Cause:** A name ends in its parameters, and nothing compared those with what the query sends.
- **Fix:** `hidden.rs` finds such parts, and `seal.rs` puts an HMAC in their place. The catalog has the key and the parts, so later rules cannot rename a
  bucket unasked. Once no node runs 0.4.0, the leader deploys an active config again if it needs a seal.
- **Tests:** `a_name_has_no_value_that_the_query_hides`, `names_are_sealed_once_every_node_can_read_them`.

| Option | Outcome |
| --- | --- |
| Refuse the query | It is the manual's own example |
| A plain hash | An address or a time can be guessed |
| Encrypt names on the wire | Frames, snapshots and requests all carry names, and a ciphertext shows its value's length |
| Seal every name | Every tablet would download everything, and `explain` would be harder to read |
| **A keyed hash of the hidden parts** | Ingest and the serving nodes both start from the values, so nothing has to decrypt |

The first design sealed a whole definition. But a stream's queries share buckets, so the row of `users` beside a masked report would have named its author.
Such queries now get buckets of their own.

**Cost:** one HMAC for each sealed part of a row's or a tablet's bucket, and one more download of those buckets. Plain definitions do no more work.
`SELECT id, title … WHERE crew IN (my crews)` is very common, and its name shows only the user's own crew. So one that is in service keeps its buckets, and a new one is sealed.
