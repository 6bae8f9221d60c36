# Strings that look like ids

On MongoDB, a join has to tell the ObjectId `65f0…` from the string `"65f0…"`, while a claim, which is always text, has to find both.

| Option | Fault |
| --- | --- |
| Put the type into every key | Every bucket of every app is renamed, and every claim that is an ObjectId needs two buckets. |
| Have the compiler wrap both sides of a join in a function | It is simple, but the compiler runs before the source is known, and the fingerprints of all joins would change. |
| Fail a document that has such a string in a joined field | Apps that have string UUIDs on both sides are common, and are right. |
| **Mark only the strings, and only in fields that are joined** | Chosen. An app that stores its references as ObjectIds keeps every bucket. |

Text from a request or a cast has no type, so a node looks under both spellings. Where ingest does the join, the cast side is filed under both. The
mark belongs to a table's value and not to one query, because ingest compares a share's key with the result of its reverse as text.

A denial keeps going by the synced text. It then withholds a few rows that MongoDB would give, but no spelling can escape it.

The meaning is a part of the config's fit, and not a revision of the language. A new revision would have kept nodes of 0.5.0 from reading any new
deploy, on any source. A text that is still among the stored configs keeps the meaning that it has there. If every disk is lost, a config with no
`matches` is built again with the new meaning, which gives fewer rows.
