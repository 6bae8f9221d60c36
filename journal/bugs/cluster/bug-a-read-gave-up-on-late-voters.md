# A read barrier gave up on voters that were only late

**Found by** the simulation's `full_links_cause_no_election_and_no_loss_of_readiness`, after new calls between nodes had shifted its seeds.
A follower that had applied every entry dropped its tablets, with no election.

**Cause.** Every time limit grows with a peer's lateness, but one. openraft gives a read 1.5 s to be confirmed, and a retry needs heartbeats that were sent after *it* began.
Behind full links a heartbeat can take longer than that, so attempts failed one after another: for up to 9.8 s on other seeds. My first guess, that the new failure detector had changed a limit, was wrong.

**Fix.** The read waits for as long as the leader would keep the lead. That is still 1.5 s with punctual peers.

**Test.** The same scenario, which passed on the failing commit with only this change.
