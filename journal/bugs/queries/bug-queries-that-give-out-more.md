# Queries that gave out more than they say

Found by independent tests of rules and access and of the clients, by models. The project had written down the negated claim and
the mask before `*` as limits, with a warning.

## How they showed, and why

| Form | What happened | Cause |
| --- | --- | --- |
| a bare `--` before the `WHERE`'s line | everyone got every row | The check proved that a comment lay on one line by finding its text in the file. A bare comment's text is the next line. |
| `#>>` in a plain scalar | the condition lost its end | YAML starts a comment there. |
| `id IN (SELECT id FROM entry)`, with no `id` in the entry | every row passed | The name fell through to the outer row, as it does in SQL. |
| `FROM "Project"` beside an entry `project` | rows had only the entry's columns | Entries are found in any letter case, even by a quoted name. |
| `auth.parameter('role') != 'guest'`, `NOT claim` | a token with no such claim passed | PowerSync's `NOT` takes NULL for false. |
| `'hidden' AS email, *` | the real column was sent | The later member wins. The warning also missed a second `*`, a subquery, and a mask that is NULL only for some rows. |
| `*, NULL AS passwordHash` | the real column was sent | The alias folds to lower case. |
| `valid_until > auth.parameter('iat')` | always true | Text sorts above numbers, and the review took `iat` for any JSON value. |
| `flags >> 2 & 1`, `level = 3 IS TRUE` | other rows than in SQL | The grammar has PowerSync's precedence. |
| `claim OR parameter` | no warning that the client decides | An `OR` of inputs stays one test, and the test mentioned a claim. |

## Fix

All but the last are refused, with what to write, and the last gets its warning. Precedence is checked on the tree: an operand
without parentheses may not bind more loosely in SQL than its operator.

A stored config still compiles, to the same fingerprints. What a deploy would refuse comes out as its faults, which hold the
definitions concerned and show in `status`. So no row that is already in their buckets is sent either. A node also starts when its
own file has only such errors, since that file is most likely the active config.

## Designs that were dropped

- **Give the forms SQL's meaning.** That changes fingerprints, which needs a new revision of the language. Nodes of the last
  release cannot compile one, so a rolling upgrade would stop them serving. It would also differ from PowerSync in silence.
- **Take a stored query's buckets away.** That empties the tables of rightful readers too, and the fleet downloads them again.

## Cost

After the upgrade, the readers of such a stream wait until a corrected config is deployed. Rows that tablets already have leave
then. The hold starts once an upgraded node leads. Some harmless configs are refused too, such as `NOT auth.parameter('banned')`
where the claim is meant to be optional.

## Tests

`review::*` in the rules crate, and `stored_mistakes::*` on a data directory of release 0.2.
