# Collations still lifted denials

- **Found by** a model, in a test of [the first fix](bug-collations-were-all-read-as-one.md).
- **Showed:** `ann` got past a ban on `["Ann"]` in a MongoDB array, and on the label `Ánn` of an `ENUM`. A composed `josé` got past a decomposed one under a collation that heeds case.
- **Cause:** Wherever the collation was not at hand, we had guessed it. And the test had twelve words.
- **Tests:** `meaning::collations`. One asks MySQL for every character of the first two planes that weighs the same as another, and tries each such pair in a denial.

| Guess | Now |
| --- | --- |
| An array's elements have no collation | They have the collection's or the `SET`'s, in `IN`, `&&` and `json_each` |
| An `ENUM` ignores only case | Its collation is read from the catalog |
| A collation that heeds case compares bytes | Only `_bin` does. The others' weights are read, level by level. |
| A text weighs what its letters do | The leader tries about 46,000 pairs on the server, and extends those that differ. That finds Danish `aa` and Hungarian `ddzs`. |
| ICU is MySQL's default table | MySQL has no rules for pairs there, so a joiner goes between the letters. A node tries both readings, and denies in doubt. |
| One loose spelling serves every collation | There are up to two |
| `nullif`, and MongoDB's `<`, need none | They follow it |

The loose spelling was the surprise. It took every character beyond the first plane for one, as `general_ci` does. But the default has `𝐚` for `a`, and no one spelling
can do both without making all letters one. With the three reported leaks mended, these pairs still got past a denial, and now none does:

| `0900_ai_ci` | `0900_as_ci` | `0900_as_cs` | `general_ci` | `unicode_ci` | `unicode_520_ci` |
| --- | --- | --- | --- | --- | --- |
| 2,016 | 1,994 | 1,003 | 33 | 55 | 1,301 |

**Cost:** `!=` with a claim or another table is now refused under every collation that is not exact, since a node cannot follow one. A table whose labels have another
collation than the default is compared once at the upgrade. Groups are looked for only in Latin and Cyrillic.
