# The fleet of 0.5.0

## The questions

One machine cannot show the network's cost, the spread between slow and quick machines, or what a balancer does with that spread. [The last runs](where-the-time-goes.md) left three things open.

1. What is the p99 of the release's build when 300,000 tablets return to twenty two-core nodes within 60 s, and within 30 s? One run had suggested that a balancer which probes for room halves the latter.
2. When one zone of 27 such nodes is cut off at the peak, how soon are all of its tablets back? Last time HAProxy shared the simulators' machines, and five of 24 cut sound nodes. Now each balancer has a machine.
3. What does the stock SDK wait in those waves, and does it end with Postgres's rows?
