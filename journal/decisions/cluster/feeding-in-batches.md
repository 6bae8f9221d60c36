# Feeding replicas in batches

## The problem

A replica with no tablets took 7.6 µs for a change, at 25,000 changes a second, over 280 s. The store's flushes and merges were 4.0 of
that. Receiving and applying were 3.3, though decrypting, decompressing and the memtable add up to about 1.

The leader makes 130 to 190 entries a second, and each was pulled, and applied, by itself. The profile of the receiving thread had no
symbol over 1.5% of it. It took 160 µs for each time that it woke, which is what cold caches and a virtual machine's wake-up cost. On
the fleet each pull also costs two packets at both ends, at about 100 µs each.

Two guesses were wrong. The replica's own log is only 0.2 to 0.35 µs, since it is already written two megabytes at a time. And copying
or decoding what a replica passes on does not show, since entries stay compressed and are shared by reference.

## Options

| Option | Outcome |
| --- | --- |
| The feeder pushes, and nobody asks | TCP's acknowledgement takes the place of the request, so it saves no packet. Not built. |
| A replica waits before its next pull | Each hop would add its own delay, or drift out of step with the one above. It also takes a timer's wake for each batch, and cannot see that a barrier further down is waiting. Not built. |
| **A voter holds its replicas' pulls until 20 ms after the last batch** | Chosen. One timer serves all of them, replicas pass a batch on at once, and no message changes, so old and new nodes mix. |
| No log on a replica's disk | At most 0.35 µs. It would need entries without bodies in the log, or [a copy after every cold start](a-cheap-log.md#a-replicas-disk). Not built. |

Every read point passes through the voter that feeds its asker, so the voter releases a batch as it relays one. A barrier therefore
waits no longer than before. In a wave the batches then follow the barriers, which a voter confirms at most every 15 ms.

## Measured

A replica two steps from the leader, pinned to two cores, with a million buckets and no tablets. Each row is 25 s at 25,000 changes a
second, on a machine at a load average of 85 to 105.

| Interval | Receiving: µs a change; wakes a second | Applying: µs a change; wakes a second |
| --- | --- | --- |
| None | 1.94; 206 | 1.22; 101 |
| **20 ms** | 1.33; 170 | 0.95; 62 |
| 40 ms | 1.05; 145 | 0.96; 40 |

At that load the leader made only 100 entries a second, so a quicker one gains more. Against the 280 s above, it is 3.3 to 2.3 µs.
Forty milliseconds would save 0.3 more, and take a quarter of the 150 ms that a commit has to reach its tablets. The hundred wakes a
second that remain are loads, probes and timers.

Peers' TLS was changed in the same build, and has no figure of its own. rustls asks the socket for 4 kB at a time and hands it 64 kB, so
a batch of 100 kB took 25 reads, and a packet more than it needs.
