# Write checkpoints that nobody recorded

## The problem

After an upload, a client shows nothing new until a checkpoint carries the number that it awaits. It never asks again
for a number that a server assigned. We kept one counter for each user and client id, and guessed from the bucket names in
a request whether the client came from another service. Three devices broke that:

| Device | What happened |
| --- | --- |
| Moved over in `checkpointMode: 'requests'` | Its own request raced with the number that we gave it. It was stuck on its write 13 times in 14 on a follower. |
| Moved over with no bucket | It looked new, and got a high number after 20 s whether or not we had its write. The write vanished while we lagged. |
| Changed user while it waited | The number belonged to the old user's counter, so it froze. |

And one user could make a million client ids in 25 s, each kept for good on every node.

## The design

The three have one cause: the awaited number is not in the record that the stream reads. Rather than detect each case,
we made any assigned number reachable from any record.

- Assigned numbers come from one sequence for the cluster, which keeps up with the clock in microseconds. A stream carries
  the newest. A checkpoint that has it holds every write for which anyone was assigned a number, so it is never early.
- A client that chooses its own numbers would take that for the answer to its next request. So a stream carries it only
  once the client's record says so, and the leader alone changes records, after a marker has passed through Postgres.
  A race with the client's own request is then decided in one place, and no timer bears on safety.
- A client with no record is enrolled. Forgetting a record is therefore safe, and a user keeps only its newest 50,000.

| Option not taken | Why |
| --- | --- |
| Key records by client id alone | Client ids are not secret, so one user could release another's device early. |
| Give a fixed high number after a wait | That is the second fault above. |
| Refuse new client ids past a total | A kiosk fleet under one subject would be locked out for good. A rate recovers. |

## Result

A storm of new 256-byte client ids on 900 connections, for 20 s, got 20,901 answers. It left 15 MB on disk, and 51 MB of
memory after a restart. A record still costs about 790 bytes with its log entry, so it is the rate that bounds the disk.
