# The wave on the fleet, asked again

## The question

One node's share of the wave now fits in about half of two pinned cores on one machine, where the network is loopback and nothing else
takes those cores. The last fleet was a tenth short of CPU, since its tunnels and hosts take 0.85 cores of each node's two. One machine
cannot show that cost, nor the spread between slow and quick machines, nor the voters' share under a real network.

So: do twenty two-core nodes now keep up with 5,000 tablets a second, and if not, which nodes are late, and in which threads? The p99
belongs to the slowest machines of twenty, and referrals move tablets between them, so a smaller fleet would not answer it.
