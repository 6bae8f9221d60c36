# A second rollback went two configs back

Found by independent tests of the operator's tools and of rules and access, by models.

## How it showed

Config 1 gave everyone every row, 2 closed that, and 3 was still pending. `rollback` gave the text of 2. A second `rollback` gave
the text of 1.

## Cause

The history kept only configs that had become active. With 3 forgotten it read 1, 2, 2, and "the latest other text" was 1.

## Fix

A pending config is stored too, marked as unfinished. Taking the latest other text would now be wrong the other way: after 2, a
leaking 3 that never finished, and 4, a rollback would serve 3 for the first time. So an unfinished config is chosen only if all
that the last deploy did was to call it off, and it is then deployed as with `--before-migration`. However many deploys are
called off, the last two that served stay in the history.

A later test of the operator's tools found the same mistake after a restore that had lost deploy 3: `rollback` counted from 2, and
went to 1. The history now says that a deploy is lost, and `rollback` and `config` then refuse unless given a version.

## Cost

A config's text goes into the log twice.

## Tests

`restarts::a_second_rollback_brings_back_the_unfinished_deploy_that_the_first_called_off`,
`restarts::a_rollback_does_not_count_from_a_config_that_a_lost_deploy_had_replaced`, and the one in `config_history.rs`.
