# Zones and regions

## The problem

Four read replicas in a far region each pulled the log, and a copy, across the link between regions. The lead went to any voter, however far from Postgres.

## One gateway for a region

| Option | Outcome |
| --- | --- |
| The leader names a gateway | More state in the log, and a failure detector for replicas. Not built. |
| Prefer a feeder in the same region | Not enough alone: replicas that start together see none, and all go far. |
| **That, and a replica that is fed from afar moves under any gateway with an earlier name** | Chosen. The order keeps two from moving to each other. Only gateways survey everyone. |

With four far replicas, 1.1 copies of the log crossed, counting their surveys and barriers. A copy cannot be moved once it has begun, so there the order applies
beforehand: a replica waits up to 8 s for one of its region that has an earlier name, or has begun. It then fills through that one.

## The lead

No setting says where Postgres is, and a failover can move it. So the leader times a query, and asks the voters of other regions to do the same. It is one more of the
leader's trials. It moved the lead 2 s after the near voter had returned, in one run. At first it seemed not to work, and we blamed the idle source.
The cause was our setup: its voters named Postgres by different addresses, and the lead never passes between those.

## Commits after a leader's death: the target of 2 s is missed

Three voters were put 80 ms apart by proxies, with Postgres beside one. This was a debug build on a busy machine, with no TLS or password to Postgres.

| The new leader | Until a commit reaches a tablet |
| --- | --- |
| Beside Postgres | 1.2 to 3.0 s, in four runs |
| 80 ms from it | 4.8 to 7.5 s, in nine runs |

The election took 0.8 s. The rest is about 50 round trips to Postgres, one after another:

| Step | Round trips |
| --- | --- |
| Open and set up two connections | 12 |
| Describe the publication, read the record and claim it | 8 |
| Write the watermarks | 5 |
| Take over the slot, and prove that it continues the log | 15 |
| Describe the tables, and write the record again | 10 |

Two seconds leave room for 13. Connections that followers keep open would save the first 12, and the rest would have to be sent in a few batches. Those steps
are what keeps two leaders off one source, so that is a redesign, which has not been tried. For now, voters of other regions wait 0.4 s before they stand, if the
dead leader's region has another.

[A takeover in ten round trips](a-takeover-in-ten-round-trips.md) came later, and needed no redesign.
