# A test truncated faster than it verified

A model saw `every_checkpoint_is_what_postgres_answers…` fail once on a very busy machine: `verify` said that a table "changed while it was being read".

The first guess was that `verify` did not try again. It does, 20 times. But one change in 40 of that test is a `TRUNCATE`, which no snapshot outlives, and a slow pass always met one.
More attempts would only move the limit, and locking the table would hold up the application. So the refusal is right, and the test now truncates at most ten times during its `verify`.
