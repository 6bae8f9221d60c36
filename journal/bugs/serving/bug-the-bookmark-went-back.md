# The bookmark's position went back within a round

Found by an independent test of [bookmarks](../../decisions/restores/the-tablet-says-which-history-it-is-from.md), by a model.

A bookmark takes the priority of the tablet's least urgent bucket, but only a whole `checkpoint` set it. A tablet with only priority 1 then gained a large bucket of
priority 3 in a diff. The partial completion moved the bookmark to the checkpoint, and the MOVE before the large bucket had an id just below that. No row was
wrong, but a client that checks ids against its position would start over, and the op counted towards the progress of the wrong priority.

A diff now lowers the bookmark's urgency too. It never raises it, since that would take a pass over all buckets, and a bookmark that is too late in the order harms nothing.

Test: `the_bookmark_never_goes_back_for_a_tablet_that_gains_a_less_urgent_bucket`.
