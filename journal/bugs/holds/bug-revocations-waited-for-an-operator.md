# Revocations waited for an operator

[Fallbacks](../../decisions/holds/serving-held-tablets.md) left two ways for a tablet to keep a lost bucket for as long as an operator took to end a hold. No new row reached it, but the old ones stayed.

## The grant came from the held lookup

A lookup that lacks a deciding column was not evaluated, its rows stayed as they were, and nodes read it only at the fallback.

| Option | Fault |
| --- | --- |
| Take away all that it grants | One renamed column empties the fleet, even under `deploy --before-migration` |
| Follow a renamed column and hold nothing | The name may have been retired with its meaning, and then the old column grants what it should not |
| Evaluate what can still be read, and keep a row that passes | Misses a revocation by the column that replaced the missing one |
| Any written row revokes | Right, but after a mere rename every user with a `last_seen` loses their rows |
| **Read a renamed column by its former name, only to revoke. Otherwise any written row revokes.** | Chosen |

A tablet keeps what the lookup grants both at the fallback and now. So a wrong guess can only take a bucket away. The exception would be a link, whose rows put
children into buckets' logs, so a link's row only stays as it was or goes. A denial that cannot be evaluated leaves its usual sign under the row's key.

To the rest of ingest the lookup has still lapsed, and is repaired when the hold ends. The first plan was to call it sound. A lookup that had lapsed under
an earlier build would then have been released with no repair.

The earlier objection was that a swapped table looks like the deletion of every row. So does a new primary key, or a dropped column in a table with none. All of these are
found by a copy, so a copy now leaves such a lookup's rows alone. I also feared the backfill that comes before a `DROP`. Its tuples have another shape than the
table, and are left to the copy.

Sessions do not follow held lookups. A review now watches those that it has read, so each reader of one is reviewed once when the hold has lasted 2 s.

## The tablet could not be brought to a fallback

It waited, since the only checkpoint left would have emptied a table that it is still granted. If it shows a lost bucket and the hold awaits an operator, it now gets the
checkpoint that empties the fewest of its buckets. That is usually the newest, without the held ones.

`a_revocation_after_a_restore_empties_no_granted_table` demanded the opposite. It now does so for a hold that ends by itself, and demands the revocation for the other kind.

## What still waits, and why

- **Any hold for a copy,** in both cases. A table in mid-repair may lack rows that it will have again. And during a deploy's copy nearly every returning tablet is
  behind in an edited bucket and has lost some order, so all of them would be emptied and download again. The wait is that of the copy, like any late checkpoint.
- **A change that no stream shows,** as in a table that is unpublished. Nothing tells whom it concerns, so the only way to fail closed is the first option above. A
  renamed table may still be streamed, but ingest sets it aside, and following it was not tried. This stays a known issue.
- **An app that awaits its own write,** as before: the SDK shows no deletion until then.
- **A tablet that is cut off inside the revoking checkpoint,** past every fallback. It has deleted the bucket's ops and still shows its rows, and its next request looks like any other.

## Tests

`operating/revocation.rs` has a plain lookup, a joined parent and a denial under a rename, a drop and a new type, and a migration that changes every key.
`held_deploys.rs` has the tablet with no fallback. The random drill now demands revocations from a lookup that awaits an operator.
