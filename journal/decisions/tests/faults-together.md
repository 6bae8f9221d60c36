# Two or three faults at once

## Why

The checker's soak inflicted one fault at a time, and healed between them. The worst faults of release 0.1 all needed two:
a restore beside a failover, an emptied founder while Postgres restarted, a new address with late DNS.

## How

A round prepares its faults on a healthy cluster (backups, a promoted standby, a snapshot of Postgres), strikes them up to
0.4 s apart, and ends them in a random order, so that nodes also start while Postgres is away or DNS is stale. A round has
at most one fault of each kind and one of Postgres, which leaves a voter with a sound disk: anything more needs an operator.
Half of the restores use a backup from an earlier round, so disks of different ages meet.

DNS is a `getaddrinfo` in the preloaded library, and nodes share a port on different loopback addresses. That needs no
privilege, where a private `/etc/hosts` needs root. Nodes get no `--advertise`, since that is the harder case.

## What it found

| After | Finding | Fix |
| --- | --- | --- |
| 8 rounds | After two nodes swapped addresses, a leader's call to a peer reached itself, and Raft panicked. | A call names the node that it is for. |
| 34 rounds | Disks and Postgres restored to one moment reused an era. | [Skip eras](../restores/a-record-in-postgres.md#when-both-sides-go-back-together) when both have restarted. |
| 42 rounds | No checkpoint for 120 s after a leader lost power, with the other two nodes up. | Below. |

The last broke no promise, and showed only in the column of gaps. Its cause lay 13 rounds earlier. An emptied node had
started at another voter's old address, taken that voter's name from stale DNS, and stored it. Once DNS was right it was a
displaced voter, which waits two minutes before it answers to another name. Meanwhile it served as a ready read replica, so
the cluster looked whole with two voters, and each restart began the two minutes again.

Letting every displaced voter take another name at once is worse: the rightful holder is displaced too while DNS is stale,
so both would end up with the wrong names. But a process that only inferred its name, and has not moved since, knows that
DNS was what changed. Only it now gives the name up at once. If it restarts before DNS is right, it still waits.

With those three mended, two runs of 100 rounds (seeds 41 and 42, three voters and a replica, three cores each) broke no
promise in 104,037 checkpoints and 19.6 million rows compared. Four gaps were over 7 s, the longest 17.5 s. Each was in a
round that paused nodes and then waited for a clean stop, of Postgres or of another node, before it let them go on.
