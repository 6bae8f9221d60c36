# Three dialects, and a warning for the rest

## The problem

The first release read every edition alike, and its guide listed one difference from PowerSync Service that could change
an app's rows. Run beside version 1.25, about twenty did. Some were leaks: `*` sent columns that start with `_`, and
`SELECT 'hidden' AS email, *` sent the real address. The earlier comparison had missed them because it reused the
generator of the SQLite test, whose rows have four untyped columns and whose queries select only `*`.

## Match, or name

| Option | Result |
| --- | --- |
| keep SQL's reading and list the differences | rejected: a list does not stop a leak on the day of the move |
| copy the peer in everything | rejected: it would match a NULL with a NULL, round ids above 2^53 onto other users' rows, and drop a whole `WHERE` that it cannot compile |
| match what an app can rely on, and warn of the rest at its line | chosen |

So there are three dialects: editions 1 and 2, edition 3, and edition 3 on SQLite. A dialect is resolved while a query is
lowered, into functions of their own (`sql_not`, `json_array_only`, `legacy_nulls`). The evaluator knows no edition, and
a fingerprint changes exactly where a meaning does.

Most warnings need the columns' types, or they would fire on every query. They come from a second pass over the compiled
queries, which runs again whenever the catalog is at hand. The same pass finds the comparisons that a type defeats.

## The differential test

Random configs, rows and tokens go through both implementations. A difference passes only if the config got a warning
that it differs. That rule is weak for a large config, since one warning excuses everything, so each config is one small
stream or definition, and the test fails unless a fifth of each edition's configs are compared with no warning and some
rows.

Each widening of the generator found more, which is the reason to distrust any count of the differences:

| Generator | Configs | Silent | What they were |
| --- | --- | --- | --- |
| first version | 6,000 | 30 | SQLite's `json_each` of a number; two tests of one array; a blob that replaces a column |
| the same | 60,000 | 46 | edition 2 drops a subquery whose column it cannot compile; JavaScript puts integer keys first |
| precedence, geometry, joins, unnamed columns | 120,000 | 14 | `1e2` is read as `1 AS e2`; our `id` missed the respelling of JSON |
| several queries and parameters, nested paths | 80,000 | 123 | nearly all one thing: a request that fails closes the whole connection there |
| the same | 300,000 | 12 | a part that fails beside one that does not, under `OR` or a later `*` |
| the same, on new seeds | 100,000 | 0 | |

In that last run 56,110 configs were equal with no warning, 4,248 were named and did differ, and 10,930 were named but
equal on their rows. The peer refused 24,803, and we refused 3,921 as mistakes.

The first run of all reported 4 differences in 6,000, and was worthless: the package calls `Object.groupBy`, Node.js 20
lacks it, and the oracle counted the exception as a refusal. Edition 3 was never compared. The floor for each edition
was added then.

The newest package that could be installed was 0.38.1, and the test depends on that. The runs above used 0.40.0, which
is the one in version 1.25, built from its source outside this repository.

Two guesses were wrong. A null element without `fixed_json_extract` was first only named, with two flags carried
through the types; seeds kept finding forms that the flags missed, and matching it took one function. Respelling JSON
first rewrote numbers in place, which cannot reorder keys; writing the value anew was shorter too.

## Stored configs

| Option | Result |
| --- | --- |
| raise the semantics version in every fingerprint | rejected: every tablet downloads everything, and the meaning still changes unasked |
| serve the old reading until the next deploy | rejected: the leaks stay, and nobody is told |
| serve the old reading, and hold the definitions that would differ | chosen |

The catalog records the revision that it was deployed with, and the old reading is kept as a fourth dialect. On 58,225
random configs it gave the same fingerprints and rows as the released compiler. A definition counts as changed if its
grants differ between the readings. That is cautious: `x != 1` on a `NOT NULL` column is held although its rows are the
same. The two kinds of `*` share a fingerprint, because otherwise every app before edition 3 would download everything;
the table's columns decide whether that one changed.

## The order of lookups

The planner took any equality with something known for a key, and a constant is known. So `archived = false` started a
lookup of every tenant's projects. There are no statistics, so tables are now ranked by where the key comes from: the
subject or an `id`, another claim, a client's parameter, a constant. Ranking claims and parameters alike left the query's
order to break ties, and `kind = connection.parameter('kind')` then behaved like the constant. Remaining ties go to the
table farthest from the synced one, since the nearer is then keyed by both.

Where only the synced table leads from the user to another table, the route looks up the user's own rows. That costs a
lookup row for each synced row, so it is not done for a table that a claim keys, which is usually the user's tenant.
