# The deploy after the loss of every disk was not checked

Found by an independent test of the operator's tools, by a model.

## How it showed

Every disk was lost, and `status` asked for a `deploy`. One with a misspelt table, or with `--before-migration`, became active at
once, and tablets lost that table's rows.

## Cause

With no active config, a deploy counted as a cluster's first, which serves what it can since no tablet has a row to lose. Here
tablets had rows. The deploy that replaces a stored config which no longer compiles had the same mistake.

## Fix

The state notes that there was a predecessor, with the hash of its text if the record knows that. Until a config is active, any
other text waits for every table and column that it names. The predecessor's own text does not, since it may well name a table
that is yet to come.

## Cost

Nobody is served while such a deploy waits, and `status` names what is missing.

## Test

`restarts::the_deploy_after_the_loss_of_every_disk_waits_for_what_it_names_unless_it_was_active`
