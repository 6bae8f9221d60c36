# What Postgres remembers for us

## The problem

Release 0.1 kept one number outside the nodes' disks: the highest era, in the name of a physical slot. Combined faults
showed four things wrong with that.

- A standby does not inherit slots. Disks restored beside a failover found no mark, and reused op ids under the same
  bucket names: checkpoints went back and checksums mismatched.
- Raising the mark needs a second slot for a moment. With none spare, no era opened and nothing was published.
- The unit was an era, and each start of a single node took one of 131,071. A crash loop would end a cluster in four days.
- One number says nothing of who owns the source, or of which config is the latest. A restore undid a deploy that had
  narrowed access, and an emptied founder could [take the source over](a-second-cluster.md).

## Where to keep more

We create no table, since the role that we ask for has no right to. Only the last option was built.

| Option | Why not |
| --- | --- |
| More slot names | 63 bytes each, lost in a failover, and scripts drop inactive slots. |
| A comment on the publication | Only its owner may write one. |
| `ALTER ROLE ... SET` of a custom setting | Before Postgres 15 it needs a superuser, and after that a grant. |
| Logical messages | They can be read only through the slot, and only until they are acknowledged. |
| **A large object** | Any role may create one. It is ordinary data: atomic, durable, and carried by standbys, `pg_upgrade` and dumps. |

Only its owner can write a large object, and passwords are often rotated by alternating two roles. So each role keeps its
own copy and the highest revision counts. Since any role can create one, a copy is believed only if its owner may
replicate. Everyone may read it, or a `pg_dump` by an ordinary role would start to fail. `vacuumlo` deletes it, because
no column refers to it, so the leader checks twice a second and writes it again.

## Ids without eras

The record holds a ceiling on op ids, raised in Postgres first, then in the log, and only then used. A cold start goes on
from the ceiling, inside the same era. Reservations start at 65,536 ids and double up to 4 million, so a node that restarts
in a loop takes little, and a busy one writes about once in 80 s. The store's timeline has to know the gaps, so that a
tablet that holds an id from a lost log is told to start that bucket over.

Being data, the record is rolled back with the database. If the nodes were running meanwhile, their log has the newer
copy. If they start cold and Postgres has changed timeline or does not continue the log, both copies may be old, and a
node cannot tell a restored disk from an intact one. A clock puts ids above any that a steady leader could have reached,
but proves nothing. So then every bucket is renamed. That is expensive and rare: it needs all voters down across a failover.

## When both sides go back together

Random rounds of faults on real processes found the case that this misses. Every disk and Postgres were restored to about
one moment, so the stream continued and the record matched the log. The lost second had opened an era on request, the
restored cluster opened the same one, and tablets' checksums failed (26 times in one run of 45 rounds).

No state can tell that from a power cut. Renaming whenever both sides have restarted would be safe, but every reboot of a
single machine would make the fleet download everything. Starting each era at a random offset fails on a busy cluster,
which uses a sixth of an era in an hour. So a start after Postgres has restarted too skips 16 eras, beyond those that the
clock accounts for. They come from the same allowance as requests, which holds a loop of reboots to one era in ten
minutes. It is a floor and no proof: a 17th lost request would reuse ids, and a tablet's checksum is then the last defence.
[Renaming has since replaced this.](a-download-that-outlived-its-checkpoint.md#when-both-sides-go-back-together)

## A lost deploy, or only a lost note of it

The record names the latest config by version and hash. At first a cold start compared that with the log's copy of the
record, which is written after the source's. The random ingest test then found a cluster that refused to serve with no
restore at all: it had stopped between the two writes, and got another deploy before it reconnected. Now the log commits
the mark that it is about to write, so a mark that it does not know can only come from entries that it has lost.

## Write checkpoints

Their numbers keep up with the clock, which first seemed enough. But a cold start by a majority can lose the last entries,
and a new leader whose clock is two seconds behind then stays below a number that a client awaits. So they have a
ceiling in the record too. A large reservation would put the numbers far ahead of the clock at each restart, and the
clock is all that is left after a teardown. So a reservation starts at 50 ms and doubles to 5 s: a busy leader writes once
in 5 s, and an idle one never.

## Proving continuity

A server restored from a disk snapshot keeps its system id, timeline and our slot, and soon writes past our position. We
had documented that as a fault that cannot be seen.

The first idea was to leave a heartbeat with a random value unacknowledged, and expect to read it again. But a clean
shutdown of Postgres waits until all that it sent is acknowledged, and the last transaction already has a random value
of sorts: its position, id and commit time in microseconds. The slot's confirmed position is rolled back with the disk. So
either it is past our last transaction, which we acknowledged only on a server that held it, or the slot can send that
transaction again, and it must match. The cost is one transaction decoded twice at a connect.

## Which servers are ours

Any database can be compared with the row index, and 0.1 did so with whatever it found: an empty one emptied every
tablet. A system id is not enough to tell, since clones share it and `pg_upgrade` changes it. The rules are in
`identity/source.rs`. Two took a second try.

- Two voters with the addresses of a primary and of its promoted copy each find "our" database. So every move begins an
  epoch, which is written to the new server only, and a copy with an older epoch is refused. That at first also refused a
  standby that had lagged behind the write of an epoch. One that has taken over a known address, on a timeline that we
  have never read, is now followed.
- A dump carries the record just as `pg_upgrade` does, but may be of any age. `pg_upgrade` starts the new server's WAL
  after the old one's, and a dump does not, so an upgrade must have a higher version, the current record, and WAL beyond
  our position.

## Failover slots

On 17 and later the slot is marked for failover at each connect, rather than when it is created, so that slots made by
0.1 are too. It changes nothing unless the operator has set up a standby to keep such slots.
