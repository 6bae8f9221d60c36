# Renames followed the wrong thing, or were forgotten

A model found these, in a test of renames on real nodes. In the first three, a user who had been removed went on getting rows. Release 0.4.0 held those queries instead.

| How it showed | Cause | Fix | Test in `renames` |
| --- | --- | --- | --- |
| A generated or unpublished column took a name, and the query went on reading the retired one | Only streamed columns counted as owners | Any column does | `a_column_that_is_not_streamed_takes_a_name_too` |
| Restored disks followed a retired column, or none | The source's record was read only for new tables | After any break in history, the record corrects the disks | `old_disks_follow_the_column_that_the_record_names` |
| A successor took a name and was itself renamed, all unseen | The catalog shows only two renames | See below | `what_was_retired_is_not_followed_if_its_successor_is_renamed_unseen` |
| A table was held at a second rename, after a deploy of its first new name | Only the oldest name was kept | The last one is tried too, at the cost of a copy | `a_table_is_followed_again_after_a_deploy_of_its_new_name` |
| Rows lost a renamed column once every partition had been dropped, or the disks were lost while its table was unpublished | Only described tables kept their renames | The state and the record keep them by the root's name | `a_columns_former_name_outlasts_every_partition` |

## A successor that nobody saw

A view would follow the retired table or column too. But a query reads whoever takes its name, so in doubt it is now held.

- For a table, the sign is that one which we do not follow was renamed later, in the same schema and between the same two descriptions.
- For a column, the stream shows it: a write has both names at once. We first thought of doubting every rename beside a later `ADD COLUMN`. That pair is common, and would
  take a column that is only passed through off every tablet.

## What is left

See [the next finds](bug-a-former-name-outlived-its-table.md).
