# One row took every leader past its memory, or stalled it

Found by an independent stress test, by a model.

## How it showed

A channel with 20,000 members and 5,000 muted users, under 1 MB, took each leader in turn past 3 GB. A document with 30,000 members
held all checkpoints for 40 s at each write.

## Cause

For each element of an array, the whole key and the lookup's whole result were evaluated again and kept. The limits were checked
only afterwards. `doc ->> 'org'` parsed the document 30,000 times.

## Fix

- When a table is bound, each part of a key, result or filter that needs no element moves out of the loop. It is evaluated at its
  first use, so `AND` and `CASE` still guard what may fail. An array that each element is looked for in becomes a set.
- Bytes are counted as they are made, and so are the bytes that elements read again, as in `instr(body, tag.value)`. Past a limit
  the query gives nothing for that row, and `status` names it. The limits are in the evaluator, so that `explain`, `verify` and
  the dry run have them too.
- Arrays are visited one element at a time. A list of values took up to 30 times the array's text.
- A row whose JSON cannot be written is given up at once. It was tried again for each element.

A check of size alone would have stopped the first row, but refused or stalled on valid ones like the second.

## Cost

None for a query without arrays. A row that is over the limit through an array is now in none of that query's buckets, where it used
to be in as many as fitted.

## Tests

`large_rows::*`
