# New seeds found ten more forms, most of them casts on MySQL

**Found by** the random comparison, in 17 of the 597,795 queries of the seeds 30000 to 30035. MongoDB had none, and Postgres one.

| Form | What differed | Fix |
| --- | --- | --- |
| `CAST(doc ->> '$.n' AS text) > '7'` | The cast has the session's collation, where `{` sorts before a digit. We went by bytes, and gave more rows. | A row fails if its order depends on the collation. |
| That cast against another member's text | The cast's collation prevails over the member's, so case is ignored. | Refused |
| That cast in `GROUP BY` | The same. This one is from reading. | Refused under `matches: source`, for `hex` |
| A cast with letters against a `latin1` column | The session's character set prevails, and does not pad. | Refused |
| `hex(a) <= '{}'` | Signs sort before letters in the session's collation. | Refused |
| `CAST(CAST(x AS real) AS integer)` | MySQL 8.4 cuts the fraction off, though it rounds any other real. | Refused, for `round` or `floor` |
| `flags & 1 << 3` | MySQL shifts first, and Postgres goes from the left. | Refused on MySQL, for parentheses |
| `ifnull(at, '9999-12-31') = other` on MySQL | The constant kept its spelling, since on Postgres it also stands for `infinity`. | It is read as a time there. A selected one keeps its spelling. |
| `concat(a, true)` and `concat(a, 1.0)` on Postgres | The compiler had made `1` of both. | Refused |
| A selected `FLOAT(7,2) / 7` | MySQL prints 0.042857, but `+ 0e0` shows that it has our value. | None. The judge still counts it. |

**Cause** of the first five. The table knew that a cast of a number has the session's collation, but not that a cast of a member does, or how much weight a cast has beside other text.

**Cost.** A config in service with a refused form is held, unless that is a grant's equality with another row, or a group.

**Tests.** `meaning::random::forms`.
