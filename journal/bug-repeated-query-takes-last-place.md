# A stream that a user did not have decided which copy of a row she saw

Found by an independent test of the rules, by a model. The fix for [overlapping streams](bug-overlapping-streams.md) caused it.

## How it showed

Three streams gave `users`: a directory, the user's own whole row, and the directory again by another claim. A user without that
claim lost her own `email`.

## Cause

The first and third streams share a definition, and it took the place of its last use.

## Fix

It keeps its first place, as in release 0.2. It moves only if the later use goes to everyone who has the earlier ones. `validate`
warns when a rival lies between two uses, and says how to separate them.

## What is left

A user who has only the second and third streams sees the second's copy. No order of two buckets' ops serves both users, so the
definition would have to be split. That changes a fingerprint, which needs a new revision of the language, and nodes of the last
release cannot compile one. It was not tried.

## Tests

`repeats::*` in the rules crate, of which `known_issue_a_repeated_query_loses_to_one_before_it` shows what is left.
