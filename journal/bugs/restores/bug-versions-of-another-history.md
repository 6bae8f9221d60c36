# Disks from before a rebuild undid its deploys

Found by an independent test of the operator's tools, by a model.

## How it showed

A cluster at config 3 was torn down and rebuilt on empty disks, and its config 2 narrowed access. The old disks were restored,
and served config 3.

## Cause

A cold start compared its version with the record's, although the record was of another history, whose numbers had begun again.

## Fix

`comparable_mark` puts the record's deploy into the log's numbers first: under another history, another text counts as later. The
mark that is written back has that text too. Keeping the higher number would have let a second restore of the same disks through.

## Cost

If it is Postgres that was restored to before a rebuild, the config has changed since, and the nodes all start again, nobody is
served until a `deploy`. Nothing orders the two histories.

## Test

`restarts::disks_from_before_a_rebuild_do_not_undo_its_deploys_although_its_versions_are_lower`
