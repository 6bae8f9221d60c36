# The upgrade held queries that 0.5.0 had served rightly

**Found by** a tester, who ran seven configs under 0.5.0 and then upgraded. Their readers got no checkpoint.

**Cause.** A refusal holds a config in service. The fixes for [reals](bug-a-constant-lost-its-type-of-real.md) and [casts](bug-what-new-seeds-found-in-the-third-pass.md) added refusals that were wider than their bugs, and no test read a query as a config in service.

| Form | Now |
| --- | --- |
| `concat(who, 1.5)` | Accepted if the number is written as we print it |
| `code = 'p_' \|\| n` | Accepted. It has no cast, so the column's collation prevails. |
| `CAST(CAST(n AS real) AS integer)` | Accepted for an integer |
| A real in two spellings | A config in service is held only if the plan has lost one of them. |
| `sum(n / 60::float)`, and a member's cast against a `utf8mb3` column | A config in service keeps them. A deploy with `matches: source` is refused. |

Three pieces of advice led to another refusal, or gave a wrong reason. They now name `hex`, or the constant's digits.

**Open.** A real constant in a place that takes no real, as in `round(n / 60::float, 2)` or `n % 2::float8`, is still held. Postgres rejects those itself, though MySQL does not.

**Tests.** `meaning::in_service` reads each form both ways.
