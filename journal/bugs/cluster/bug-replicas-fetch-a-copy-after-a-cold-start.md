# Replicas fetch a whole copy after a cold start

**Found by** [the fleet of 0.5.1](../../measurements/the-fleet-of-0-5-1.md#the-four-pairs-before-those). 0.5.0 has it too. **It is open,** and has no test.

**It shows** after every node has been killed and started again. In 18 starts of 24, one to five of the read replicas fetched all 3.4 GB from a voter, also when the voters had started first. No row was wrong.
A wave that came meanwhile had a p99 of up to 22 s, where it otherwise had 11.

**The cause was not looked for.** `follow` in replica/mod.rs decides on a copy, and the replica's log should say why.
