# Two faults that 96 seeds did not reach

The ingest simulation failed 3 of 4,400 new seeds, for two reasons.

## A withheld name outlived its column

A column with a default is withheld from a large table's readers until they have been rebuilt, and it was remembered by name. A
rebuild usually takes moments. But it joins any pending deploy, and that one may wait for a migration indefinitely. If the column
was dropped meanwhile and a nullable one took its name, the new column was withheld too, from checkpoints that were not held.

The failing story had a table swap, a rename and two lost slots, and ended at the release of a hold. So we first suspected the
parking of a renamed table. All of that was noise. What showed it was making the judge say, for each definition, the last commit at
which its rows were right: there was none, so the rows were not stale but of the wrong shape.

Numbers would not do in place of names, since the stream gives only names. So the entry goes as soon as another column, or another
table, has the name. It stays while nothing has the name, because the stream may still bring the dropped column, and would
otherwise be judged a mismatch and cost a copy. The other state that is kept by name, `sparse_columns`, only omits NULLs.

## `verify` compared a definition that lacks a column

Such a definition is not evaluated, and its rows stay as they were. `verify` called them extra. For an active definition this hid
behind the hold's problem, which the judge took as an excuse for any difference, and `--repair` then deleted the rows that the hold
was keeping. For a pending one there was no problem to hide behind. Such definitions are now left out of the comparison and of the
totals, and the judge accepts no difference at all.

## More exposure

Both needed a deploy that stays pending. The simulation now has a definition that names the column which comes and goes, tables
with held and unheld readers at once, more rollbacks, and `verify --repair`. The random migrations on real Postgres deploy any
definition, roll back, and keep standbys for the whole run.
