# Seven forms over rare types and values gave other rows than the source

**Found by** a tester of 0.5.0. Each could give more rows.

**Cause.** The table of operators is closed, but a type was only its class. Whatever else a declaration or a collation said was dropped, and the random comparison drew none of it.

| Form | What differed | Fix |
| --- | --- | --- |
| `x = ANY(array)` on Postgres | Elements of a second dimension were not found, which could lift a denial. | Ingest flattens an array that is searched. A row fails if it would hand such an array to a node. |
| A join on `bpchar` with no length | Trailing spaces counted. | Its length was stored as 0, and two such lengths passed for equal. It now has none, so the join is refused. |
| `lower`, `upper` and `ILIKE` | `İ`, `ß` and a final `Σ` followed Unicode's special cases, which only ICU does. A capital `ESCAPE` was missed. | The catalog says which collations have those cases, and a deploy's fit drops them elsewhere. A constant that the compiler has changed by them is refused, and so is a letter as the escape of `ILIKE`. |
| `real = ANY(ARRAY[0.1, 0.5])` | The constants were rounded, as Postgres does only for `IN`. | Refused, since both forms have one fingerprint |
| MySQL's `FLOAT(7,2)`, and `ZEROFILL` | MySQL compares the first to its scale, and writes the second with zeros. | `Quirks` reads a number's whole declaration. A word that it does not list refuses both the comparison and the text. |
| On MySQL, `hex(…)`, a cast, or a `CASE` of constants, against text or in an order | MySQL uses the session's collation, and we compared bytes. | Each text knows which letters it may have. Text of no column is compared only where no collation could differ. |
| An order under `cp1251_bin`, or under `C` in WIN1251 | We ordered by UTF-8. | Only the encodings that keep Unicode's order count as sorted by bytes. |

**A wrong guess** was to refuse every comparison of a `FLOAT(7,2)`. That would have held `price > 0` in many old schemas, where the scale cannot matter.

**Cost.** A config in service with a refused form has those queries held until it is corrected. Tables whose arrays are searched are compared with the source once, while they are served.
A config in service keeps the special cases until its next deploy, which repairs the tables whose queries change a case.

**Tests.** `meaning::rare_types`. The random comparison now draws these types, apart from the letters and the encodings.
