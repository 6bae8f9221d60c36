# Columns that triggers fill

An old app writes `minutes`, and a trigger fills `seconds`. If the office has set `seconds`, the edit undoes that, and
must be a conflict. But triggers also fill `updated_at`, version counters and search columns, which every edit changes.
The options were reasoned through, not measured.

| Option | Result |
| --- | --- |
| Count each unseen column that the update changes | No two edits of a row with `updated_at` would merge |
| An option that lists the filled columns | Whoever follows the recipe without it loses edits in silence |
| Try an update that changes nothing | Misses a trigger that acts only if `minutes` differs |
| **Set the column, set it back, and set it again** | Chosen |

With `minutes` at 1, the office's `seconds` at 5400, and the device's `minutes` at 2:

| Column | Before | Set | Back | Again | Verdict |
| --- | --- | --- | --- | --- | --- |
| `seconds` | 5400 | 120 | 60 | 120 | It follows `minutes`, and held a value of its own: a conflict |
| A search column | a | b | a | b | It held nothing of its own |
| `now()` | a | b | b | b | It does not follow |
| A counter | 1 | 2 | 3 | 4 | It does not follow |
| A hash of the row and `now()` | a | b | c | b | It follows, but [every update rewrites it](../../bugs/uploads/bug-a-row-hash-kept-edits-from-merging.md) |

A trigger that works one way only, or that forbids the way back, is taken for a rule of the app's and makes no conflict.
An AFTER trigger alone starts no trial.
