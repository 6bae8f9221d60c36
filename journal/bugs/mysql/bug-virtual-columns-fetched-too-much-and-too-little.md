# Virtual columns were fetched where nobody read them, and missed where somebody did

Two faults of [the first design](mysql-three-caveats-closed.md), both seen on MySQL 8.4.

## Too much

The connector had every row of such a table fetched, since it does not know what queries read. Two writers made about 600
transactions a second, on a table with a virtual `DATE(a_timestamp)` that the query did not select. One run each, of 15 s, on three nodes of a busy machine:

| The column | Checkpoints that a tablet got | Longest gap |
| --- | --- | --- |
| `STORED` | 622 | 0.04 s |
| Virtual, before | 11 | 5.1 s |
| Virtual, after | 614 | 0.06 s |

| Option | Verdict |
| --- | --- |
| Tell the connector which columns are read | It reads ahead of ingest, so a deploy would have to void what it had queued. |
| Send the value as left out, as Postgres does a large one | That means unchanged, which it is not. |
| **Send the row, and let the decoder say which columns are not exact** | Chosen. The layout knows what is read, and changes in step with a deploy. |

A query that does read the column still waits like that, and so does one of a table with minimal row images. We first took it for a new fault of
holds, but an older build had it too. A row that is written between a fetch's snapshot and its marker needs another fetch, and MySQL does not say
exactly what a snapshot contains, so the stream cannot stop at it. That is a known issue.

## Too little

The list had functions that read the session. But conversions do too, and need no function. Of 15 columns written from a session with another
time zone and `sql_mode`, `verify` found 8 that differed:

- Text with an offset, read as a time, is converted to the session's zone. `at datetime AS (doc ->> '$.at')` is the likely one.
- A virtual column that is itself a `TIMESTAMP` is converted from that zone.
- `PAD_CHAR_TO_FULL_LENGTH` pads a `CHAR`, and `TIME_TRUNCATE_FRACTIONAL` cuts what others round.

The test now takes the types of the column and of its inputs. Since a needless fetch is so dear, it spares the usual forms: a JSON path with
a word such as `date` in it, `DATE` of a `DATETIME`, and `IF(deleted_at IS NULL, …)`.
