# A restart point without the function

## The problem

After a leader was killed, commit to tablet p99 was 0.6 and 2.3 s against a target of 1.5. Postgres 15 decoded up to 15 s of old WAL
again, and has no [`pg_log_standby_snapshot()`](../ingest/a-cheaper-leader.md#after-a-leaders-death). Nor does a later version help a role without the grant.

## Options

In Postgres's source, a list of running transactions is written by a checkpoint, by the background writer every 15 s, and when a logical
slot reserves its WAL.

| Option | Verdict |
| --- | --- |
| `CHECKPOINT` | It needs more rights, and flushes every buffer. |
| A physical slot | It writes no list. |
| A logical slot whose creation fails early, as with an unknown plugin | Not built. It would put an error in the server's log each time. |
| **Create a temporary logical slot and drop it, in one statement** | Built. Any replication role may. |

We had rejected that because it waits for open transactions and needs a free slot. But the list is written before the wait, so the wait
can be cut short, at 2 s. It has its own connection, so nothing else waits with it.

- An open transaction holds the restart point back anyway. So the same oldest one is never met twice, and a long one costs one error in the log.
- The last free slot is left alone.
- It takes three requests, 8 MB apart, and 16 MB to decode again. So a quiet database, or one bulk write, never sees the slot.

## Result

Postgres 15 and an ordinary replication role, at 20,000 updated rows and 8 MB of WAL a second. One run each, with 76 samples of how far the restart
point was behind the acknowledged one:

| | Before | After |
| --- | --- | --- |
| Median, MB | 47 | 14 |
| Most, MB | 113 | 35 |
| Lines in the server's log, in 50 s | 16 | 56 |

Postgres decodes about 80 MB a second, so the worst case should fall from about 1.4 s to 0.4. That time was not measured here.
