# A restored node's file undid a rollback

- **Found by** a model, in a test of restored disks beside an intact Postgres.
- **Showed:** A file was edited to a wider config, which the operator rolled back. Then the disks were restored to before both. A replica's file deployed the wide config again, and tablets got a private row.
- **Cause:** The record's latest config had the same text as the restored log's, so nothing seemed lost. But that log still said that a file had made the last deploy. So the edit passed for one that changes files back.
- **Fix:** When the record has a later deploy than the log knows, no known text counts as an edit, just as after a command.
- **Test:** `a_restored_nodes_file_does_not_undo_a_rollback`.

The record could also say whether a file made its deploy. That needs a new field, only to spare one `deploy` after a restore.
