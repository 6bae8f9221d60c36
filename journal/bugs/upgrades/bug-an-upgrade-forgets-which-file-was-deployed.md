# After an upgrade, a file that went back to the earlier config was ignored

Found by an independent test of the fixes to deploys, by a model.

## How it showed

Under 0c38293 an edit of the file was deployed, and leaked. The file was edited back and the nodes restarted on the new release, as
in a `helm rollback`. The leaking config went on serving, and `status` had no problem.

## Cause

[The rule for going back](../deploys/bug-a-restart-deploys-an-old-file.md) needs two facts that earlier releases did not keep: that a file made
the last deploy, and the version at the node's last start. With either missing, it said no.

## Fix

A leader that finds a state of an earlier release works out the first. That release noted only files, so if the latest of them is
the newest config, a file deployed it. A flag tells the two kinds of state apart, and an old leader drops it when it writes. A node
with no version is judged by its previous file alone, as it was before.

## Cost

For one start after the upgrade, the earlier release's weakness remains: after the files A, B, A, a late node that goes from A to B
deploys B again. Nothing tells it from a node that goes back on purpose.

## Test

`config_files::tests::a_file_may_go_back_from_one_that_an_earlier_release_deployed`
