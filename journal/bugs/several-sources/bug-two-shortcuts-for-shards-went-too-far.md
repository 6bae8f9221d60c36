# Two shortcuts for shards went too far

A model that had written neither found both by reading. No release has them. [One shard's trouble](../../decisions/several-sources/one-shards-trouble.md) has the design.

## A shard that trailed `homes` was only kept open

After a repair of `homes`, [a shard's readers must wait](bug-tenants-were-served-by-homes-that-were-in-doubt.md) until it has been read up to that repair. Keeping a held shard open, which was written at the same time, hides only what it has
written since it was last cleared. But a tenant that left while `homes` was out of reach had its rows deleted there before that. If it moved back while the shard lagged, tablets got it with no rows.

That hold now covers whole definitions again, as those for clocks and unrecorded masks do. Each kind of hold now has to say whether it reaches back, in a match with no default.

Test: `a_shard_that_trails_homes_is_held_though_it_is_kept_open`.

## The first source waited for a directory that waited for it

A source that is down for 3 s is noted as away, and is read again only after a marker has come through the first source. If the first source depends on it, as when a directory is added to a cluster, that marker can be behind a commit which
waits for the directory. The note is stored, so no restart helped. The simulation always lists the directory first, and could not find this.

No source is now noted as away while the first depends on any. A cold start of such a cluster waits for every source. Letting markers overtake the waiting commit would keep the shortcut, but a marker stands for all that came before it.

Test: `a_first_source_goes_on_when_the_directory_that_it_waits_for_returns`.

## A source that had come back made ingest spin

The simulation then found a third slip in the same shortcut, by hanging. A source that is still noted as away gets no turn, but its alarm for the next read of the catalog stayed due. On a real node ingest would have taken a whole core
until the marker came. In the simulation time stood still, so the marker never did. Such a source now sets only the alarms that are seen to outside its turns.

One method, `has_turns`, now tells both the turn and the alarm, so they cannot differ again. A source that is being removed gets no turn either, and we suspected the same spin there. It has none: its first
turn ends its session, and a source with no session sets no alarm. `ingest_sleeps_while_a_sources_removal_waits_for_the_log` keeps it so.
