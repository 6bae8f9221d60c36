# A computed text key indexed an array, and a folded constant lost its type

**Found by** a tester of the fixes for [computed keys](bug-a-computed-key-was-read-as-a-path.md) and [constant reals](bug-a-constant-lost-its-type-of-real.md). Each form gave a row that Postgres does not, as in 0.5.0.

| Form | Cause | Fix |
| --- | --- | --- |
| `doc ->> k`, where `k` is the text `0` and `doc` is an array | `key(…)` guarded only a leading `$`. Digits were guarded for a constant and for the user's id, each by a rule of its own. | Text in `key(…)` names a member and nothing else. That deleted the rule for the user's id. A member that serves as a key is read as text. |
| `coalesce(NULL::float8, n) / 2`, or the same with `NULL::numeric` | Folding kept a mark only on a real. | A NULL keeps its type of number, and widens the choices beside it. |
| `n / coalesce(2, 2.5)` | The choice was folded to the integer 2. | It is refused where `n / 2::numeric` is. To fold it to 2.0 would change fingerprints. |

**Cost.** A config in service keeps the index until it sets `matches: source`, as it keeps the path.

**Tests.** `meaning::random::{forms, reals}`. The random comparison draws all three forms.
