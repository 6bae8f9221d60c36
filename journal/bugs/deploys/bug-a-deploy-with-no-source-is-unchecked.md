# A deploy that came while Postgres was away was never refused

Found by an independent test of the operator's tools, by a model.

## How it showed

While Postgres restarted, a config with no `id` was deployed. The command failed, but the config had replaced one that was waiting for
its migration, so a private row was still served after that had run.

## Cause

With no catalog, admission finds nothing. What it found later only kept the config pending.

## Fix

Such a deploy is marked as unchecked, with the text that it displaced. At the first review it is judged as it would have been, and if it
fails, the displaced or the active text is deployed again. Refusing every deploy that has no session was rejected: a deploy is the way
out of a lost config, of a teardown, and of a config that keeps the session from starting.

## Cost

The undoing takes a version number. The reason is in the leader's log, since the command may have returned.

## Test

`restarts::a_deploy_that_comes_while_the_source_is_away_is_undone_if_it_would_have_been_refused`
