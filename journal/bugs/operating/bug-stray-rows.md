# Damage that `verify --repair` could not mend

Found by an independent test of Postgres as a source, by a model, with [the copies that caused it](../postgres/bug-rows-copied-twice.md).

## How it showed

`verify` said that no row differs, and that "the buckets hold 605926 rows, not 600000". It named none of them, and
neither `--repair` nor `compact` took them away. A row that was counted twice did not show at all.

## Cause

`verify` compared Postgres with the row index, and the buckets only by their totals. A repair appended what the row index
lacked. A PUT that the row index had forgotten was out of reach of both. Counts were compared only with zero.

## Fix

- Counts are compared, named and repaired as any other difference is.
- If every node has the same wrong totals, each voter reads the ids of all PUTs in its row index into a bit set, and
  walks those buckets for live PUTs that are not in it. That needs no history, so it works after a fold. It first waits for
  a checkpoint that covers what it read, or a PUT that was just replaced would look stray.
- A repair then builds those definitions again under new names, as for a column with a default, and verifies again.
  Pending and standby configs lose such buckets too, or a rollback would bring the rows back.

Appending a REMOVE for each stray would cost tablets less. But a tablet knows a row only by its key, so the REMOVE would
also take the row's true version, which would have to be found and put again. It would also lean on rules for skipping
REMOVEs that assume one live PUT for each key. New buckets mend any such damage, named or not.

## Cost

Tablets download the damaged definitions once more. Looking for strays reads the row index and those buckets, with 32 MB
of memory, and happens only when totals differ. There are two new requests between nodes. An earlier release refuses them,
so the repair needs an upgraded leader.

## Tests

`rows_that_an_earlier_release_copied_twice_are_named_and_then_taken_off_tablets` runs on a data directory that release 0.2
damaged. Also `a_wrong_count_of_identical_rows_is_named_and_then_repaired` and
`buckets_that_are_given_up_are_served_no_more_even_after_a_rollback`.
