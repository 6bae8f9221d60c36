# Dropped, or swapped and renamed

## The problem

A dropped table's rows are removed, and a renamed table's readers are held. The [random migrations](../tests/random-migrations.md) once swapped a table and renamed its
successor before ingest looked. Ingest saw a drop and emptied the tablets, where it would have held them had it seen the swap. We changed the judge to accept
that. It was the system that should have changed: what tablets get must not depend on when the catalog is read.

## Options

| Option | Verdict |
| --- | --- |
| Hold at every drop | Dropping a table would freeze its readers' other tables until a deploy. |
| Hold if any table is new | A migration that drops one table and creates another is common. |
| Hold if a new table has the same columns | The successor's columns can change too. |
| **Hold if a table that no query reads has been renamed since the last description** | Chosen. A successor that had the name at any commit must have been. |

A list of every table's name in the log's state would be large. The state has only the oldest open transaction of the last description, and the few renames
above it that were already seen.

Both judges are now exact here. A table counts as dropped only if no commit ever had a successor under its name, and then it must have no rows.

## Seeds as regression tests

Two seeds of the simulation had been swapped for others when they no longer reached their faults. Any change to the simulation does that, so a seed proves
little. All four are back, and each fault has a scripted test. With the faults planted again both scripted tests fail, while the stale kept value fails none
of the first 96 seeds.
