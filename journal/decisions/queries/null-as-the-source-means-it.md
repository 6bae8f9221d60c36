# NULL as the source means it

Up to 0.4.1, `AND`, `OR` and `NOT` took NULL for false, as PowerSync does, and edition 3 read `a != b` as `NOT a = b`. So
`WHERE NOT private` and `WHERE state != 'secret'` gave out rows that no source would, with no warning. Seen on Postgres with one row
of NULLs. The source's meaning is now the default, and `nulls: powersync` keeps the other.

## Lowering

A fingerprint is a hash of the lowered query, so any change to the lowering makes tablets download those buckets again.

| Option | Verdict |
| --- | --- |
| Use the logic that `unstable_sqlite_expression_engine` has | Nearly every query has an `IS NOT NULL` or an `OR`, and would get new buckets for the same rows. It also cannot split `(a AND claim) IS NOT TRUE` into branches, and it gets `NOT EXISTS` with no `FROM` wrong. |
| Extend what tests of times do: keep two-valued operators, and wrap each operand of a `NOT` in "true if unknown" | Unaffected queries keep their fingerprints by construction. But every review and every binding by type would have to see through the wrapper, and values need a second mechanism. |
| **Lower with three-valued operators, then put the two-valued twin wherever the two agree** | Taken. They agree for `AND` and `OR` in a condition, and for operands that are never NULL. `compile/logic.rs` has it. |

The splitter used to carry one flag, "negated". It now carries one of four outcomes (true, false, not true, not false), which is what
`IS NOT TRUE` over a three-valued `AND` needs.

The operators were not the whole of it. `x NOT IN array` is unknown if the array has a NULL, and true for a NULL `x` if the array is empty.
Our search gave 0 for the first and NULL for the second, which two-valued `NOT` had hidden. To change the search itself would have changed the values of stored
configs, so a search whose value matters is now "found, or else `if_not_found`". A first version of that scanned the array again for each element of an
outer loop, and an existing test of a row with 100,000 members hit the limit of 256 MiB. Its two possible answers are now worked out once.

Nor was that. SQLite's `hex(NULL)` is the empty text, so `hex(a) = hex(b)`, which our own errors recommend, joined a NULL with a NULL. The comparison
with the real databases found it. Such a call now has a second argument that makes it keep NULL. A `CASE` around it would have hidden the call from the checks that exempt `hex` from a collation.

Its next round found two dialects that we had passed over. We had left `unstable_sqlite_expression_engine` alone as three-valued already, but it too ignored an array's NULL.
And edition 1's `->>` gives the text 'null' for a JSON null, so `doc ->> 'state' != 'secret'` passed it. Both now follow `nulls`. A claim that is only looked up by `=` keeps the text,
which can match nothing but a row that has the text 'null'. To change that too would have made nearly every config of edition 1 name a meaning at its next deploy.

The random comparisons with SQLite run each of their 2,000 seeds under both settings. The comparison with PowerSync's package runs its 20,000 configs with
`nulls: powersync`, and again with no setting, where each difference must have a warning.

## Which queries are concerned

| Option | Verdict |
| --- | --- |
| Those where the columns' types allow a NULL | Used for the warning about PowerSync. As the test for a deploy it is too narrow: `NOT done` on a `NOT NULL` column has the same rows but another fingerprint, so an unrelated deploy would have cost the fleet a download unasked. It also needs the source. |
| **Those whose two lowerings differ** | Taken for `status` and for the deploy that must name a meaning. A random test checks that every other config keeps its fingerprints and rows. |

## Keeping the meaning of a config in service

A catalog has the revision of the language that it was deployed with, so a restart, a restored disk and the archive keep the meaning for free. These did not:

| Path | What it did | Now |
| --- | --- | --- |
| Empty disks, and the same file | Compiled the file as new | The record's mark of the config says whether it had the source's meaning. A mark of 0.4 lacks the field. The pending config is planned again once the record has been read. |
| Empty disks, and an edited file | The same | It waits for a deploy that names a meaning, if it has a query that is concerned. |
| Old disks, and the file of the deploy that they lost | The same | It gets the mark's meaning. |
| Undoing a deploy that came while the source was away | Deployed the active text anew | It is compiled as it was stored. |
| Dropping an ambiguous parent from a pending plan | Compiled it as new | It keeps its revision. |
| `rollback` | Deployed the old text | It adds `nulls: powersync` to a text that needs it. |

We first meant a deploy of a standby's very text to bring back its meaning, which would have made `rollback` work unchanged. But whoever removes
`nulls: source`, since it is the default, deploys that very text too, and would have got the leak back.

A config used to be stored under the lowest revision that could read it, for the sake of nodes of 0.3. That is gone: a new config is stored as revision 5.
