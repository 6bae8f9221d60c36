# A start on empty disks took a held table's rows off every tablet

Found by an independent test of restores and migrations, by a model.

## How it showed

A synced table was renamed or unpublished, and its readers were held. The nodes then started on empty disks, and tablets completed a
checkpoint in which the table was empty. So they did if the rename was made while no node ran.

## Cause

A missing table holds its readers only if the log has followed it, since one that was dropped or never made has no rows to keep. A new log
has followed nothing.

## Options

| Option | Verdict |
| --- | --- |
| After a loss of disks, hold for every missing table | A query on a table that was dropped long ago would stop the fleet, in the middle of a disaster. |
| Keep the holds in the source's record | Misses a rename that no node saw. |
| **Keep the followed tables there too** | Chosen. The first review judges them as the lost log would have. |

The record is written whole, so a name is a 32-bit hash beside its OID: about 20 bytes for each table or partition, and one write when
they change. It also has the renames that had been seen, which tell a drop from a swap whose successor was renamed.

## The other holds

| Hold | On empty disks |
| --- | --- |
| A deciding column or `id` is missing, or a query no longer fits its types | Found again from the catalog alone. Now tested. |
| A repair, or DDL that the stream has yet to pass | The first copy covers it. |
| A config of the first release that now reads otherwise | The file is compiled as it reads today, just as by the deploy that the hold asks for. |

A column that a query passes through under its former name is forgotten, and left out with a problem. Its names alone would not be safe to
keep: another column may have taken the new one meanwhile.

Nothing waits for this write. A table that is first served, and goes out of reach along with every disk before the write has ended, is not held.

## Test

`empty_disks::*` in `crates/ingest/core/tests/postgres`.
