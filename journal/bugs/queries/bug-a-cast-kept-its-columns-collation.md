# On MySQL, a cast to text kept its column's collation

**Found by** a tester. `CAST(bin AS text) != 'secret'` gave the row `SECRET`, and a grant by the cast of a `utf8mb3` column gave `ann ` to `ann`. The second was new since 0.5.0.

**Cause.** A cast has the session's collation, whatever it casts. The table of types had no record of a cast, and guessed at one from a missing collation. So it missed a column's cast, and took `'p_' || n` for one.

**Fix.** A type says whether it has a cast in it, and whether that took a collation away. One check reads that, in place of the guess. A comparison with the cast of any collation but MySQL's default is refused.
In a config in service, a cast of text that heeds case goes by bytes, so it may grant and may not deny. A cast of text that ignores case keeps its meaning, which differs only in spaces at the end and in rare letters.

A grant by `lower(doc ->> '$.o')` also missed `ann `, since only a bare member had the collation of members.

**Open.** The cast of a `utf8mb4_0900_ai_ci` column is taken to keep that collation. An app whose sessions have another gets other rows from MySQL.

**Tests.** `meaning::in_service`. The random comparison draws casts of five collations, and functions of a member.
