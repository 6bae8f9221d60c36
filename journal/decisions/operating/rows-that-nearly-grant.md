# Rows that nearly grant a bucket

For a member with `is_active = false`, `explain` said "it finds no row of members". That is what the store sees: a row
that a lookup's condition rejects has no op and no record in the row index. Support reads it as "the row is missing".

| Option | Outcome |
| --- | --- |
| Quote the lookup's conditions in the message | Done, and it is what remains while Postgres is away. Alone, it cannot tell an inactive member from a missing one. |
| Record rejected rows in the row index | Not built. Every closed assignment would cost the leader for ever, for a rare question. |
| List all rejected rows under the user's key | Not built. An inactive membership of some other organisation would be blamed. |
| Resolve the request again on the source's rows, with the conditions off, and report the rejected rows on a path to the wanted bucket | Chosen. It names only rows that matter, at any depth of nesting, and also finds a grant that has yet to arrive. |

The source could only be read whole or by primary key. A whole read of a 10-million-row table does not fit in the 5 s that
`explain` allows, so `Extent::Matching` passes the key's plain columns to Postgres. The values come from tokens, and
`uuid_column = 'ann'` is an error. So a term is written only for integers, UUIDs, text and enums, after checking the value,
and the rules then test each row themselves. A computed key such as `lower(login)` still reads the whole table.

Two other wrong answers were fixed with it.

- **The last lookup was blamed for any wrong bucket.** A bucket's parameters can come from several places. Each is now
  compared by itself, those that come straight from the request first.
- **A removal that a device has yet to get.** Whether the device ever had the row cannot be known, since history is stripped.
  That it has *not* got it can be: none of its buckets and lookups has changed since its last checkpoint. Otherwise `explain`
  says "if it had the row, it still has it". On a busy bucket that is said of every offline device, which is vague but true.

On a lookup table of 2 million rows keyed by a UUID, the whole command took 0.07 s with an index on that column, and 0.24 s
without. Each is one run of a development build on a busy machine.
