# Reconnects in a loop starved returning tablets

**Found by** a tester of [the wave's changes](../../decisions/load/who-goes-first-on-a-full-node.md). No release had it.

**It showed** when 900 tablets reconnected in a loop and filled a core, while the source was quiet. Tablets that had been away waited up to 28 s, where the queue was a second long.

**Cause.** A reconnect is dated by its newest op. That is the earliest that it can have lost its stream, and it stays the same however often the tablet is served.

**Fix.** The head start is at most 10 s. A lost zone's tablets come 7 s after the fault, so they lose little. **The same load still delays the others by up to 10 s,** and the manual gives that bound.
To end it, a node would have to know when any node last served each tablet.

**Test.** `only_an_op_that_was_published_within_the_horizon_dates_a_tablet`.
