# An erasure that can be believed

## The problem

`erase` said Done in five situations in which a search of the data directory still found the row. They had one cause: Done meant
"I have called three functions", and nothing looked at the outcome.

| Where the row stayed | Why | Now |
| --- | --- | --- |
| A REMOVE, beside a download | A reader's checkpoint lowered the fold, and only a deferred *strip* was reported. | Readers get 10 s, and are then ignored. |
| A former voter's row index | It went on as a replica with its index frozen, so no deletion reached it. The daily purge missed it too. | It is emptied at the demotion, and at each later start. |
| A held definition's buckets | The deletion was never applied, so the row was live. | Ingest reports its *leftovers*, and a problem fails the command at once. |
| A replaced config's buckets and index records | They go 2 s after the deploy, and after a scan. | Leftovers too. |
| The dictionary | Trained on one busy row's values. | The store prunes it. |

Looking for siblings found three more. A snapshot that was being sent kept its rows in a file with no name. A node that restarted and
copied a peer during the run had the same count of copies as before, since the count restarts. And a node that joined during
the run was missed if its copy had not finished.

A fourth came from trying fourteen ways to destroy data with DDL and deploys, and searching the disk after each. Thirteen passed. But the row index keeps
large values that Postgres may leave out of an update, and kept them after a deploy had stopped reading their column. Dropping the column then changed no
row, so they stayed for good. Tidying now removes them, and runs once over every table after an upgrade. The check of the files could not have found
this, since the value was live as far as the index knew.

## How a new kind of file cannot be forgotten

| Option | Outcome |
| --- | --- |
| A trait that each part implements | Says nothing of a file that a part's author forgot, or of a new part that never implements it. |
| Each part lists the files that it uses, and any other fails | Races with every flush and merge, whose drafts are in no list yet. And a listed file may still be an old one. |
| Search the files for the erased bytes | The command does not know the bytes, and they are compressed. The tests do this. |
| **List the files before and after. One that is in both lists fails, unless it is of a kind that holds no rows.** | Chosen. Files of rows are written once and numbered, so it needs no lock, and the default for a new kind is to fail. |

Its first run failed on `log/lock`, a file that was in nobody's description of the directory. The price is that every run of the store and the
index is rewritten, even a clean one. The check cannot see a new file that old bytes were copied into. For the store, the proof of each
rewrite and the searching tests cover that.

In the same spirit, `State::leftovers` names every field of ingest's state, so a new field does not compile until somebody has decided whether it
can keep rows. Running `verify` first would prove more, but reads all of Postgres for each erasure.

## Waiting for readers, or not

Waiting was the old design: merge, see whether a reader held something back, sleep a second and merge the lane again, for ten minutes. One
tablet on a slow link could fail the command, and with thousands there always is one. But pins give only progress, never safety. So an erasure
drops those from before its era, and one pass is always complete. The 10 s are for connected tablets that are a paced write behind, and would
otherwise be reset. The drill's random test now erases at random among its cuts, stalls and moves.

## The cost to tablets

It folded all history, so every tablet that was behind in a bucket got a CLEAR: 1.84 MB where 1.8 kB was due. But a fold does two things, and
only one is needed. Markers hold no data and are what lets a tablet resume, so they stay. A REMOVE holds the row's id, so it goes, and only a
tablet from before it is reset. A bucket that had only updates now costs nothing.

The client deletes by id, so no REMOVE can be sent without one, and plain `erase` must cost every bucket that a row has left. `--id` narrows that to
given rows, while all old values still go, since that is free. It takes no table's name: a query may rename its table, and a wrong name would
match nothing and say Done. A small integer id may then cost another table's bucket, which is the cheaper mistake.
