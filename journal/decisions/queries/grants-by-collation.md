# How a node follows MySQL's collation in a grant

**The problem.** A grant is a lookup by a bucket's name, so it went by bytes. Under MySQL's default collation the quick start's query lacked the rows of `Ann` for the user `ann`.
To follow the collation, ingest and every node must map all equal texts to one key, and no others. Nodes have no connection to the source.

| Option | Why not, or what it costs |
| --- | --- |
| The denials' loose spelling, and a check of each row | A denial checks a lookup's rows one by one. A tablet gets a data bucket whole, so the key itself must be exact. |
| ICU's sort key | It covers only `0900_ai_ci` and `0900_as_ci`, and Prisma and Laravel make `unicode_ci`. ICU is also several versions of Unicode ahead of MySQL, so it takes more texts for equal, which is a leak in a grant. Its bytes may change with the library, and every bucket's name with them. |
| The leader reads the weights, and stores them with the config | It follows any collation without contractions. But each catalog in the log would grow by tens of kilobytes. |
| Rewriting each equality before planning | The planner has no types, and would no longer see a parent's key. |
| Looking under each collation's spelling | Each user gets empty buckets, and a `_bin` column's `ann` would reach `Ann`. |
| **Tables in the program, chosen** | Eight collations, made from a server's `WEIGHT_STRING` and held to it by a test. MySQL never changes a collation. Any other is refused, with `hex` as the way out. |

A table maps each character to the letters that have its weight, and prefers ASCII and lower case. So a UUID, a number or an e-mail address in lower case keeps its bucket's name, and its tablets download nothing anew.

**What is spelt.** Only keys, and the results of links, which ingest turns into keys. A lookup's other results stay as they are, and a node spells a value as it makes a key of it. So a denial or `hex` further on still sees the row's own text.

**Queries that share buckets** can differ in a parameter's collation. A mark in the key was the first idea. It fails, because a link can serve two definitions, of which only one needs the mark. So such a definition is split, as sealing already does.

**Two collations in one equality are refused.** MySQL has rules for them, but the planner passes an equality on, as from `a = b AND b = claim` to `a = claim`. That holds only under one collation.

**A config in service keeps its bytes.** The choice is in its fit, as for MongoDB's `matches`. Were it not, an upgrade would give `Ada` the rows of `ada` with no deploy.

**Cost.** One pass over each collated key, with no allocation if it is its own spelling.
