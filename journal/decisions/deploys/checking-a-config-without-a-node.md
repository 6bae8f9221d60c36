# Checking a config without a node

## The problem

The only way to learn who gets which rows was to deploy, and ask `explain`. A query that gave a whole tenant an owner-only table passed `validate` with no word.
None of this is on a hot path, so the options were judged by argument.

## Tests

| Option | Verdict |
| --- | --- |
| Start a private Postgres and a node | Exact types, but every team's CI needs Postgres and its migrations, and the time cannot be set |
| Run the SQL in SQLite | It would test another implementation, and miss each dialect's quirks |
| **Give rows to the real plan, through the real value decoder** | Chosen |

The decoder takes Postgres's text, so the file's values are turned into that. A timestamp then reaches the rules in the form that its edition gives it.
Joins are resolved as lookups, which give the same rows without a row index.

The usual failure of such a tool is a test that passes for a misspelt name. So `never_sees` must name a row that exists, and a column that the config reads must be in some row.
YAML 1.1's booleans are off, or the country `no` would be false.

## Row-level security

| Option | Verdict |
| --- | --- |
| Prove that each query implies the policies | Policies call arbitrary functions. It would say "unknown" for most real ones. |
| Rewrite each query as Postgres SQL, and use `EXCEPT` | It compares the policies with a translation, and not with what tablets get |
| **Run the dry run's scan, and ask Postgres for each user's keys** | Chosen. A mask of users for each key gives one pass over a table. |

Both sides import one snapshot, since a row that moves between two reads would look like a leak. Our sessions pin `search_path` and turn `row_security` off, and a policy's functions
need both undone. A partition is read through its root, because that is whose policies an app meets. A query that gave nobody a row is reported: silence would read as a pass.

## Accepting a warning

A key would be refused by PowerSync Service and by nodes of 0.3, and a flag would not reach `deploy`. So it is a comment. It matches words, since warnings have no codes. If a
message is reworded the warning comes back, which is the safe way to fail.
