# Seven forms over rare types and values still give other rows than the source

**Found by** a tester of 0.5.0. The causes come from reading.

**Open.** No fix has been tried. Each has a test in `rare_types.rs` that is expected to fail. The random comparison draws none of these types or values, which is the shared cause.

| Form | What differs | Cause |
| --- | --- | --- |
| `x = ANY(array)` on Postgres | Elements of a second dimension are not found, which can lift a denial. | `each_element` looks only at the top level of the synced JSON. |
| A join on `bpchar` with no length, or on arrays with other bounds | Trailing spaces count, and bounds do not. | Two padded texts of one length are matched by their text. Bounds are dropped in decoding. |
| `lower`, `upper` and `ILIKE` | `İ`, `ß` and a final `Σ` follow Unicode's special cases, which only ICU collations do. A capital `ESCAPE` letter is missed. | Rust's `to_lowercase` and `to_uppercase` |
| `real = ANY(ARRAY[0.1, 0.5])` | The constants are rounded to `real`, as Postgres does only for `IN`. | Both become one function. |
| MySQL's `FLOAT(7,2)` and `DOUBLE(7,2)` | MySQL compares them to their scale. | The scale is dropped with the type. |
| On MySQL, `hex(…)`, a cast, or a `CASE` of constants, against text | MySQL uses the session's collation, and we compare bytes. | Such text has no collation in the table. |
| An order under `cp1251_bin` or `latin1_bin`, or under `C` in a Postgres that is not in UTF-8 | We order by UTF-8. | Every binary collation passes for plain text. |
