# Joins to parents and shares are kept at ingest

"The inspections of my crews' orders" made a bucket for each order. The stock SDK's time grows with about the square of its buckets: 15 to 31 s
for 6,000 rows that take 0.2 s in ten. Past 10,000 orders the user was refused. docs/performance.md has today's figures.

## Two designs

| | Keep the join at ingest (chosen) | Merge buckets when serving |
| --- | --- | --- |
| Reading the store for an up-to-date reconnect, ms | 0.03 to 0.96 | 458 to 635 |
| Reading it for a first download, ms | 94 to 152 | 753 to 993 |
| Ingest | About twice the CPU for a joined row, and a second copy on voters | Unchanged |

That is one user with 100,000 parents and 150,000 rows, in five alternating runs of a release build on a busy machine. The commit "Prototype
merging buckets when serving" has the program. It does only what merging cannot avoid: it lists the members, adds up their heads and sorts
their ops. That alone is nine times the target of 50 ms. A cache of sums would have to follow every member on every node, and a member that
joins needs ops that no log has, with ids that all nodes agree on. So it was not built further, and it loses for single shares too.

## Keep outputs, not values

A parent's move puts its children again, so their data has to be somewhere.

| Option | Trouble |
| --- | --- |
| Fetch them from Postgres | It is ahead of the stream, so each move would hold the table's readers |
| Read them from the store | A child whose parent is closed is in no bucket |
| Keep the source's values, and run the rules again | They outlive renames and changes of type, and need the table's layout |
| Keep the outputs (chosen) | Each definition with other columns adds a copy |

A kept output, a *draft*, needs no schema. So children go on following their parents while their own table is held, and a revocation still
shows. Where queries give a row in different forms, all its outputs are kept, since a new copy must be followed by the later query's.

A row follows its whole chain by point reads, and is listed as a reader of each link on the way. Storing each level's joined result would save
reads, but needs a cascade in the right order, and a table that is its own parent's has none.

## Which tables to join

`crew IN (SELECT crew FROM members …)` and `doc IN (SELECT doc FROM shares …)` are the same SQL. Joining the first would copy every row for
each of a crew's ten tablets, or a region's thousands. Every node must get the same plan from the stored text, so the choice goes by column
names. A parent is then [checked against the source's primary key](bug-parent-key-that-repeats.md), since a wrong guess there cost rows.

Names still cannot tell `crews WHERE id IN my_crews` from `docs WHERE id IN my_docs`. So a share is decided row by row:

| Rule | Fault |
| --- | --- |
| Always copy | An organisation's row, with 100,000 members, is over the limit of one row's copies |
| Copy for the first N holders of a row | Ordinary memberships cost up to N times the writes |
| Copy only past a user's first 64 grants (chosen) | A heavy user keeps 64 small buckets |

A technician with 40 orders is then served as before, from shared buckets. A grant keeps the way in which it was first served, since switching
would send its rows again. What proves large goes back to its own bucket for all, so no size makes a shared row unreachable.

Children that name the table of shares directly stay unjoined. Joining them would keep drafts for every table of every app that syncs its crews
beside their rows, to help only users with thousands of crews.

## Holds

A lost parent is now a REMOVE in a bucket that is still granted, and a held tablet can be sent no later op. So a joined bucket that has lost a
row is withdrawn whole. Nodes cannot tell a lost parent from a deleted child, so both count. Joined queries therefore never share buckets with
unjoined ones. That also keeps the parents' own buckets through a conversion.

## Wrong guesses

- **A link listed its rows.** `customers WHERE id IN (SELECT customer FROM orders …)` has thousands of rows that grant the same. They filled the
  link, and each placed the customer again. It now counts distinct results.
- **A draft of an unknown query could be dropped.** After a takeover, tidying ran before the repair, removed 598 rows, and the repair put them
  back. Such a definition is now left alone until its repair.
- **A row in no bucket cannot differ.** `verify` missed a deleted orphan, whose draft would have been served once a parent came.
- **`explain` needed only the row's buckets.** A child of a closed parent has none, so the search for near misses follows the hops too.

## What is not done

Links are read on the ordered stage, one at a time, so a row index that outgrows memory will wait for the disk there. Editing a parent's
condition used to cost one new lookup. It now edits the children's definition, which gets new buckets if they are over a million rows.
