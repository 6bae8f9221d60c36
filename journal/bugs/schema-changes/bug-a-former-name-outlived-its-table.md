# A former name went on standing for a table that had given it up

A model found all but the last, in a second test of renames on real nodes. Most gave users rows that were not theirs. They came with the following of renames, after 0.4.0.

| How it showed | Cause | Fix | Test in `renames` |
| --- | --- | --- | --- |
| Long after `notes` became `private_notes`, a new query of `notes` read it | A table was described under its first name for good | It gives that up, for a copy, once a new query has it and no active one does | `a_new_query_of_a_name_that_was_given_up…` |
| A successor was written, and then dropped, moved, or renamed along with the retired table | Only the order of renames in the catalog counted | The stream's relation message gives the name to another OID, which ends the following | `…once_the_stream_has_shown_a_successor` |
| The same of a column | The message had to have the retired column's final name | A place beyond the column's number is proof enough | The same |
| The retired table was followed after a loss of the disks or the slot | The log's memory of renames was gone or distrusted | The record's is used, for tables whose present name the record lacks | `…after_the_loss_of_the_disks_or_the_slot` |
| A successor column was missed in a table that had once lost a column | Any place up to the column's number might be its own | Only while a drop is still ahead of the stream | `a_successor_is_told_by_its_place…` |
| A followed table was swapped or rebuilt under its new name, and went on granting or was taken for dropped | Only its first name counted | Its last does too, and a drop holds | `a_followed_table_that_is_replaced…` |
| After such a rebuild, a deploy of the new name sent masked values | The pin shared neither name nor OID with the new table | A pin keeps its tables' later names | `a_mask_outlasts_the_replacement…` |
| A swap of a partitioned table forgot a renamed column | Renames were kept only for a root with no partitions | Also for one whose members are all new | `…outlasts_a_swap_of_its_partitioned_table` |
| After a lost slot, a stranger with a followed table's new name was read | Any break in history made it go by names | In the same database, the OID must match too | `after_a_lost_slot_a_table_is_still_followed…` |
| A renamed table that left the publication and returned stayed held | Parked tables had no identity | They keep it until a description shows that another may have had the name | `a_renamed_table_that_returns…` |

A wrong guess: we first meant to end the following at any new reader of the former name. A query that is edited before the new name is deployed would then have held everyone.

A new stream repeats the last transaction's relation messages. Those may show the name's earlier owner, so they do not count.

## What was left

[Dead rows](bug-a-successor-left-only-dead-rows.md) have since settled most of both.

- **A successor with no sign.** `RENAME a TO b; ADD a; RENAME a TO c` leaves the same columns as `RENAME a TO b; ADD c`. With no write between, or with the slot lost, the stream is the same too.
  Holding both would stop everyone at a common migration. The same goes for a table that is dropped unwritten.
- **A needless hold.** A later rename of any table in the schema still passes for a successor's. Trusting the stream alone would end that, and follow the retired table whenever its successor was not written.
