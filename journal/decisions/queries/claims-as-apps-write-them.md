# Claims as apps write them

About 160 queries, written by hand as an app or a Supabase policy would have them, were served from Postgres, MySQL and MongoDB for 22 claims of every JSON type. Their rows were compared with the
source's, also through an upgrade of three 0.4.1 nodes. The random comparison had missed these, mostly because it skips a query for which the source gives an error.

| Bug | Cause | Fix |
| --- | --- | --- |
| After an upgrade the claim true still found the member 1, and `"7"` missed 7 | The leader refitted only a config with no fit. One that 0.4.1 had fitted to the collation C kept its old keys until a deploy. | The stored fit is joined with the best one |
| `org = claim::integer` gave org 7 to `"7up"`, and org 0 to `""`. `claim::integer < 3` held for any word. | A node cast as SQLite does | A cast or arithmetic fails on text that spells no number |
| `real != claim` held for NaN and `"NaN"` | Only a claim on the left was read as NaN | Both sides are |
| `name > '1'` gave `'_b'` under a language | A constant that starts with a digit was taken to sort by bytes against anything | The row fails unless every collation agrees with the bytes |
| `substring(at, 1, 2) < '{'` on MySQL | A part of a time had no collation | Against a constant, that must start with a digit |
| `auth.jwt() ->> 'admin' = 'true'` and `org::text = auth.jwt() ->> 'org'` gave nothing, and `lower(…)` of true gave the rows of `'1'` | The member kept its JSON type | It is text |
| `(SELECT auth.uid())`, and `-> 'key'::text` as Postgres prints a policy, were refused | | They are accepted |
| A denial that ingest keeps took rows for the claim `"07"` where its table had the element `'7'` | Its link has a claim's key as a result, and a result was filed under its number too. A default seed on MySQL drew it. | Such a result is filed as that key would be |

## Options

The first guess for the upgrade was that only subqueries were not refitted. A config of just those queries was right, and `status` of the large one still named sync config 1.

An order against a digit could be refused instead. But `created >= '2024-01-01'` on a column of text is common, and an upgrade would hold its readers. It cannot be made exact, since nothing says whether a collation
puts signs first (ICU), passes over them (glibc), or goes by their bytes (MySQL's `general_ci`). So a row such as `'-5'` against `'0'` now fails, and `status` names it, even where the bytes were right.

`auth.parameter('k')::text` could read true as `'true'` too. PowerSync Service gives `'1'`, apps may key buckets by that, and the change would silently take their rows. It stays a known issue. `auth.jwt()` is in no release, so it was free to change.

A cast of a claim has no warning that PowerSync Service differs, since other warnings advise that very cast. The comparison with PowerSync's package skips a request that gets this error.

The comparison with SQLite no longer gives a word to a claim that its queries compute with, since SQLite takes that for 0.
