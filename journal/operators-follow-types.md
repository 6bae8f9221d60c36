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

Wrong guesses:

- That MySQL subtracts dates as days. It subtracts the numbers `20260401 - 20260331`, so there the form is refused.
- That a `real` is the number which Postgres prints. `r <= 0.1` is false there for 0.1, and `r IN (0.1, 0.2)` is true.
- That constants in `coalesce` and `CASE` need no judging. The source gives them the column's type.
- That passing the real stake would do for MySQL's collations. It would refuse `status != 'private'`, so that compares by sort keys.

How denials follow a collation has [its own entry](bug-collations-were-all-read-as-one.md).
