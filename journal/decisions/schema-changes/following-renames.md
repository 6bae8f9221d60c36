# Follow renames by identity

## The problem

A renamed table, or a renamed column that decides rows, held its readers until an operator acted. Since [held tablets wait](../holds/held-tablets-wait.md), that delays their revocations too.
A model showed it by renaming a column of the news and taking a user out of her crew, and again after the loss of every disk.

## Options

| Design | Outcome |
| --- | --- |
| Go on holding | Exact, but a rename is the commonest cause of a hold with no end. |
| Give the tracked table its new name | A record leaves out an output's type if that is the table's name, so every record would change its meaning. |
| Record a rename once it is seen | Our first draft. A node that lost its disk just after the rename, or was down for it, held after all. |
| Describe the table under its former name, with the present one as an alias, and record identities from the deploy on | Chosen. Neither the rename nor the later deploy touches a record. |

## The design

- Queries already followed a column that they only pass through, by its number. Now every use of a column does, and the review of types sees it under both names.
- A table is followed by its OID, and so is a partitioned root or a parent. Any relation that has the former name wins, which covers swaps. A wildcard goes by names.
- A move to another schema still holds, since that schema may be published otherwise.
- The source's record has the OID of each table that a query names, and the number of each column. Partitions share one entry. In another database, as after a dump, only renames that were seen count, by their names.
- `*` gives a column that its query cannot do without under the former name. We first gave it the new one, and a model's record of checkpoints showed apps losing that column.
- Masks beside `*` keep their own list, so a renamed column stays out of `*`.

MySQL and MongoDB have no such identities, so a rename holds there as before.

## The cost

A table that an app renames in order to retire it goes on granting, as a view on it would. `status` lists it. The record grows by about 30 bytes for each column that a query names.

## Tests

`renames_delay_no_revocation`, `a_renamed_table_and_its_renamed_columns_are_still_followed`, and ingest's `renames`. Tests that made a hold by a rename now drop, move or unpublish.
