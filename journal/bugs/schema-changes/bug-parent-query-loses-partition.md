# A partition's query took its rows from the parent's

Found by an independent test of rules and access, by a model.

## How it showed

With `SELECT id, title FROM jobs` and `SELECT * FROM jobs_new` in one stream, the tablet's `jobs` lacked that partition's rows.
`verify` agreed with the wrong answer.

## Cause

A table was bound under one name for each definition, the nearest that it mentions. Its queries of any other name were dropped.

## Fix

Each query now takes the nearest name that it matches itself, in one binding. Two bindings of one definition would not do: each
would number its outputs from zero, and two could land in one place. The check for a partition that is published only through its
root had the same mistake, and is now made for each query too. After an upgrade, such tables are checked once.

## Cost

None.

## Tests

`overlaps::a_query_of_a_partition_or_child_takes_no_row_from_its_parents`
