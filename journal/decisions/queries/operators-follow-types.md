# Operators follow their columns' types

A config is compiled with no source, so its operators were SQLite's: text that is used as a number is read by its leading digits. A review
listed the combinations that were known to go wrong. Each round of testing found more.

| Option | Outcome |
| --- | --- |
| Add each find to the list of refusals | That is what kept failing. It also refuses `ends_on - starts_on`, which people write every day. |
| Compile with types | Every node compiles a stored config with no source, and a migration would change fingerprints, so tablets would download everything. |
| Give values types at run time | Each lookup row and bucket name would change its stored form. |
| **Choose operators when a table is bound, and list what each takes** | No fingerprint changes. An upgrade compares the tables concerned, and sends what differs. |

`rows/tested.rs` chooses, and `review/operands.rs` refuses the rest. The request's side has no types, so what needs them is refused unless it reads one row.

Stored descriptions have a `ColumnType`, which a leader of release 0.4 must still read. So the finer facts are a `Nuance`, which the decoder gives and
nothing stores.

## The seeded test

`crates/bucketsync/tests/meaning` draws 4,000 filters, masks, grants and denials for each source. No row may be extra. One may be missing only if that is
reported, or by the two rules in docs/types.md: an exact grant, and an order between two types in a document.

When every known case passed, it still found 28 differences on Postgres and 81 on MySQL. After those were mended it found 1 and 20, and then none.

Seeds 2 and 3 then found eight more. Seven are now refused: `lower` under a nondeterministic collation (three), JSON beside a constant, a time against
text, `position` in text of two collations, and a year of two digits. In the eighth the judge had rewritten `json_extract`, and the query as written agrees.

CI runs seed 1 alone. Later we ran fresh seeds, each with 4,000 queries on each source, and mended or refused most of what differed before the next row:

| Seeds | Queries | Differences on Postgres | MySQL | MongoDB |
| --- | --- | --- | --- | --- |
| 100 to 117 | 216,000 | 28 | 19 | 0 |
| 200 to 214 | 180,000 | 5 | 16 | 0 |
| 300 to 315 | 192,000 | 6 | 15 | 0 |
| 400 to 403 | 48,000 | 1 | 0 | 0 |

Most were a `CASE` or a `coalesce` of unlike types, which had lost its type and so passed every check. The one everyday form was a JSON member `"1"` under `NOT IN (1, 30)`.
A boolean after `||` is no longer drawn on Postgres, since functions of text read what tablets get.

It is not yet zero, and the last sample is small. Still open are MySQL's `nullif` of times, its rounding of quotients, and `BETWEEN` a real and a wide integer; and on Postgres,
a constant among the choices that is spelt unlike its `time` or JSON. MongoDB's binaries lose their subtype: a stand-in with it would stop `uuid_blob(claim)` from matching an old UUID.

Wrong guesses:

- That MySQL subtracts dates as days. It subtracts the numbers `20260401 - 20260331`, so there the form is refused.
- That a `real` is the number which Postgres prints. `r <= 0.1` is false there for 0.1, and `r IN (0.1, 0.2)` is true.
- That constants in `coalesce` and `CASE` need no judging. The source gives them the column's type.
- That passing the real stake would do for MySQL's collations. It would refuse `status != 'private'`, so that compares by sort keys.

How denials follow a collation has [its own entry](../../bugs/queries/bug-collations-were-all-read-as-one.md).
