# Documents were compared as they are synced

## The problem

Tablets get a boolean as 1 or 0, and an ObjectId, a UUID, a date or a subdocument as text. Conditions read the same values. So `a = 1` matched true, `a < 'b'` matched
every ObjectId, and a denial by a flag missed nothing only by luck. [The random comparison](../../decisions/tests/comparing-with-the-real-sources.md) counted 9,192 such differences in 535,788 queries, 5,003 of them extra rows.

Three things made it hard. The compiler makes 1 of `true`, and fingerprints have that 1. A node knows no source, and makes 1 of a claim's `true` too. And apps in service write `private != 1`, which
MongoDB's own meaning would turn into a leak at the upgrade.

## The design

A field carries a tag in three spare bits of its decoded form, and a scalar within a subdocument is wrapped in its JSON. Only comparisons and keys read tags. Ids, functions and synced values read what they did.

| Question | Options | Choice |
| --- | --- | --- |
| What is `private != 1` for true? | True, as in MongoDB. False, as before. Unknown. | Unknown, and the document fails unless an `AND` or an `OR` decides without it. The first gives out what the author hid, and the second is silent about `done = 1`, which now gives nothing. `status` names the document and says what to write. |
| How is a type known? | By the text's shape. By a tag. | A tag within one document. By shape, a string of 24 hexadecimal digits would stop matching `LIKE`, and apps do store ids so. |
| How does `true` differ from `1` in a query? | In the fingerprint. In a mark that the fingerprint ignores. | The mark. The first has every tablet of every source download each bucket with `= true` again. The mark costs two rules: a deploy that changes only the spelling repairs the buckets, and a config with both spellings of one test is refused, since the two would share a definition. |
| How do keys tell them apart? | File a row under both. Have nodes look up both. Fit the plan to the source. | The fit, as for the collation C. With either of the others the claim `true` still reaches the bucket of 1, since Postgres's booleans are there. A boolean's bucket is now named `[true]`, and every other name stays. |
| Do keys have the other types? | Yes. No. | No. An ObjectId's key must match a claim's text, and one definition serves both claims and joins. Typed keys would also rename nearly every bucket, and end the joins of apps whose clients upload references as strings. It stays a known issue. |
| `<` between a lookup's field and a claim | Refuse it. Tag the results. Go by shape. | Shape. `o.level <= auth.parameter('level')` is everyday, and tagged results would double the size of each id in a lookup. |

The decoder used to write a subdocument as it is synced, and again if it had a stand-in. Nearly every subdocument has a date or a boolean, so it now writes the tagged form first and cuts the tags out of that.

## JSON on the other sources

| Form | Was | Now |
| --- | --- | --- |
| `->> 0` of a scalar | NULL | The scalar in `jsonb`, and NULL in `json`, as in Postgres. Both have one stored class, so the difference is a nuance. |
| `->> '0'` of an array | Its first element | NULL |
| MySQL's `json_extract` beside a number | Taken for `->>` | An equality with a constant compares JSON, and the rest is refused. Refusing all of it was the first try, but `json_extract(…) NOT IN (1, 30)` is everyday. The two have one fingerprint, so the path has the same mark as `true`. |
| The same in edition 1, beside anything | Never refused | The review looked for the call as it was written, and settling NULL had replaced its function. It now goes by the mark. |
| MySQL's `->> … = true` | Matched true | Refused. MySQL reads both 'true' and 'false' as 0, so the exact meaning would turn `private = false` into a leak. A boolean member beside a number fails its row. |
| A JSON null in `json_each` or in a claim, without `fixed_json_extract` | The text 'null' | NULL, unless the config says `nulls: powersync`. The change is made as a table is bound, so no fingerprint moves. A query that expands an array is named among those that depend on `nulls`, since a null claim matched every null element. |

## The upgrade

A collection whose queries compare a field is checked once against the source. The stored config is fitted by the deploy that the leader makes of itself, which repairs the definitions with keys and keeps their buckets.

## What the comparison gives now

On the default seeds, 2 of 16,000 queries on MongoDB differ. Both lack one row under two denials, and did before. With tags within one document alone, and keys as they were, 209 differed.

On the new seeds 9100 to 9107, 6 of 32,000 differed, where the earlier rate would give about 550. Four came from a wrong guess: a plan was fitted only if one of its keys could be a boolean, but
a claim's `true` must miss the key `qty % 4` too. The other two divide a `Decimal128` of 20 digits, which goes through a real. 1,161 queries lacked a document that `status` names, as the draws mix types on purpose.

Three nodes of 0.4.1 were upgraded by hand with `a = 1`, `a = auth.parameter('yes')` and an ObjectId against the subject. The tablet had MongoDB's rows after each, and after a deploy that changed only `1` to `true`.
