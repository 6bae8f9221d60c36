# A replica that was late for two seconds lost its place in every log

**Found by** the simulation's `full_links_cause_no_election_and_no_loss_of_readiness`, once other fixes had changed how its seeds play out.

**How it showed.** With a tenth of all packets lost, a replica's feed stood still for about 2 s. Its feeder then said that its log no longer reached
back far enough, and so did every other node. The replica needed a copy, and let its tablets go.

**Cause.** A node stays in touch for 10 s while its log stands still. Its feeder kept its entries for less than that: only while its lease of 3 s
ran, and only up to a weight. That run's logs are tiny, so the weight came to under 2 s. With the default sizes it is at least 256 MiB.

**Attempts that failed.** A longer lease alone, since the weight ran out first. Letting the replica turn to the leader at once, since the leader's
log had moved on too.

**Fix.** A feeder keeps a replica's place for 10 s, and the last 10 s of entries wait for a peer that is reading them whatever they weigh. The test
is unchanged.

**Cost.** In a very large transaction beside a stalled peer, the log can hold 10 s of writes more. A replica that has gone holds the log for 10 s,
and not 3.
