# A deploy that was undone still changed what came next

Found by an independent test of the fixes to deploys, by a model.

## How it showed

A deploy that comes while the leader is not reading Postgres is [checked later](bug-a-deploy-with-no-source-is-unchecked.md), and
undone if it would have been refused. That left a private row served in three ways:

- `rollback` deployed the refused text, since the history looked as if a rollback had called it off.
- A sound deploy that came just before it, in the same outage, was dropped with it.
- A refused file was never tried again. A single node always offers its file before it has a session.

## Cause

The undoing put back the config, but not the history or what was known of files. And only one unchecked deploy was remembered.

## Fix

Unchecked deploys are a stack (`deploy/unchecked.rs`), judged newest first until one passes. Each holds what was known of files
before it, which the undoing puts back. An undone version leaves the history.

The node has by then noted its file as offered. So the leader treats a refused file as an edit whatever the node's previous file was,
and lets a node go back from it as from the last file that was deployed.

## Cost

The history skips the undone version's number. The stack holds 16 deploys and 1 MiB of text, past which its oldest is dropped.

## Tests

`restarts::a_deploy_that_was_undone_is_not_what_a_rollback_goes_to`,
`restarts::a_deploy_that_was_undone_does_not_cancel_an_unchecked_one_before_it` and
`restarts::a_file_that_was_undone_is_tried_again_and_may_be_edited_back`.
