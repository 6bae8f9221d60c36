# A restart deployed an old file

Found by independent tests of rules and access and of the operator's tools, by models.

## How it showed

Deploy `sync.yaml`, see that it leaks, roll back. The next node to restart offered that file, and the cluster deployed it again,
with `status` Healthy. The manual's own backup step opened the same window after every deploy. A saved copy of the active config
also called off a deploy that was waiting for its migration, and after the loss of every disk it passed for an edit.

## Cause

The cluster knew only the texts that nodes had *offered*. One that a command had deployed looked like a fresh edit.

## Fix

Every deployed text is noted (`config_files.rs`), in the state and in the record in Postgres, which now keeps 256 and not 16. A
known text is no edit. A leader adds those of the stored history, so that deploys of earlier releases count, and those of the
record, so that restored disks know what they have lost. A record whose list is full has forgotten some, so empty disks then
accept only the current text.

The same mistake was in two more places. A file that was refused was tried again at each start, and could become valid after
a later deploy: a deploy now overtakes it. And after the files A, B, A, a late node that went from A to B deployed B again.

Dropping the rule that an edit may go back to an earlier file would have fixed that too, but `helm rollback` of a leaking config
would then have done nothing. So the rule stays, and is exact: the last deploy was by a file, it did not wait for a migration, and
this node has started with that file *since* that deploy. A node keeps the version of the reply beside its file's hash.

## Cost

Going back by file to a text from before a `deploy` or `rollback` command needs the command. The record grows by up to 5 kB.

## Tests

`restarts::a_file_with_a_text_that_a_command_deployed_is_no_edit`, `restarts::restored_or_emptied_disks_know_the_texts_that_commands_deployed`,
and those in `config_files.rs`.
