# Where the time goes

## The questions

One machine plays one node's share over loopback. It cannot show the network's cost, the spread between slow and quick machines, or the voters' share.

1. When 300,000 tablets return within 30 s to twenty two-core nodes, what do the nodes spend their time on, and which are last?
2. When one zone of 27 such nodes is cut off at the peak, with the leader in it, how soon are its tablets back through HAProxy, and what do the others notice?

The p99 belongs to the slowest machines, and referrals move tablets between them, so a smaller fleet would answer neither.
