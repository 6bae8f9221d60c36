# What a disaster still costs

A model went through these known bugs of 0.4.0 by reading the code. Only the last got a new test, and none of the remedies was built.

## What earlier releases did (KB32)

No record says which ids an old `erase` was given, or which tablets were downloading during a restore, so no upgrade can mend those. Stray and lost rows could be mended by comparing every table unasked.
That would hold each upgrade's readers for a pass over the source, for the sake of clusters that have skipped a step of the changelog since before 0.3.0.

## The wait after a restore (KB65)

Until the leader has caught up, it may lack commits that tablets have, so serving would take them back. [A reserved position](../../decisions/archive/time-to-serve-after-a-restore.md#what-would) would shorten that, which is a matter of speed.
A voter that restarts has no whole copy to go on from, and one that meets a damaged block must not serve it.

## Damage (KB78)

Every read is checked, so damage that has not been found has not been served. Only reading more often finds it sooner, and the scrub's interval is a setting.
A lone node with no archive had the only record of which ops its tablets hold. Nothing can work that out again from the source.

## Halfway through an upgrade from 0.3 (KB80)

It is the old program that serves nobody, renames the buckets or copies without end. It knows no bookmarks, so after a restart of both sides the renaming is its only safe course.
A new leader could stop joining while any node is silent, but [that does lasting harm](../upgrades/bug-join-deployed-while-an-old-voter-is-away.md).

## Tablets that are ahead of the archive (KB85)

A tablet keeps a bucket only if something that outlived the loss shows it to be untouched. With no slot, or with ops that are in no commit, [nothing does](bug-downloads-after-a-loss-that-touched-nothing.md).
The last 15 ms have no marker yet. To close that gap, every checkpoint would have to wait for a commit in the source, and none could be published while that refuses writes.

## `erase` during a hold (KB90)

A held table cannot be read, so nothing says which of its rows have been deleted. To drop them all would end the hold with a state that the source never had. So `erase` refuses, and says why:
`it_refuses_while_a_definition_is_held_and_waits_for_a_replaced_config_to_go`. A copy or a `verify` ends by itself.

## Two leads (KB128)

An import does read every followed head under the tree's lock. But `Storage::import` first takes the node out of sync, so it has no tablets to stall: they are sent elsewhere.

`a_leader_whose_ingest_meets_a_damaged_row_index_marks_its_data_before_it_exits` has ingest meet the damage first. The poll can still win, if it falls in the milliseconds before the exit.
