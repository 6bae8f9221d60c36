# The fleet of 0.5.1

## The questions

One machine cannot show the network's cost, the spread between slow and quick machines, or what many balancers do with that spread. [The fleet of 0.5.0](the-fleet-of-0-5-0.md) missed its targets in two cases.

1. When 300,000 tablets return to twenty two-core nodes within 30 s, what is the p99 behind a balancer that probes for room, and behind one that picks at random? How many tablets finish a second when they come within 20 s?
2. When the leader's zone of 27 such nodes is cut off at the peak, how soon are its tablets back through HAProxy, counting every balancer, and where does that time go?

This time 0.5.0 and the new build take turns on the same machines.
