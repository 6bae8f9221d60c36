# A download that outlived its checkpoint

## The problem

A download leaves out every PUT that is superseded at its checkpoint. Cut it off, and lose that checkpoint in a restore. The tablet
stands at an id that both histories have, the left-out rows are live again behind it, and every checksum matches. An independent
check saw a stock SDK with 19,980 rows of 20,000.

Our own tests had restored disks many times and never saw it, for two reasons. The drill's model had no way to lose history.
And every change by the checker stamps its row, so after a restore Postgres always had a difference that sent the row again.
It takes a row that changes *and changes back*.

Both now have that. The checker finds missing rows in the last release. With the leader silent about its loss, 176 of the drill's first 200 seeds fail. I first thought that the model
found nothing, because I looked only for wrong rows, and our client's count of live rows objects earlier than that.

## What to do about a loss

| Option | Verdict |
| --- | --- |
| Rename every bucket | Not built. It is safe, but a loss must often be *assumed*, as when the slot is gone. That would turn "the rows that differ" into everything, for every tablet. |
| Leave a row out only once Postgres knows of the op that supersedes it | Not built. Every download would carry the last second's garbage, and need a second horizon. |
| Start over every cut download at every cold start | Not built. It needs no detection, but each restart of a single node would take an era and break `no_repeats`. |
| **Start over the cut downloads, when a loss cannot be ruled out** | Built. |

The server has to tell a cut position from a finished one. A fresh download's positions already had a tag, unless it would
have equalled their own era. That value was free and claims nothing, so now every position short of the head has a tag. Older
nodes read it correctly. The loss travels as an optional field of the event that lets nodes serve, which older nodes ignore, so
there is no new kind of entry. Safety does not need the new era, which only lets new downloads resume.

One cost is left: a tablet from before the loss that is cut off afterwards, still below the lost ids, has the old era as its tag, and
starts that bucket over once.

## Ruling a loss out

If the slot continues the log, the same commits come again and supersede the same rows, and nodes serve only once they have
caught up. So a loss of streamed entries that were never acknowledged is harmless. A copy's ops are in no commit, and
a slot goes back when Postgres crashes. Markers therefore name the last op id that the log has committed, and a cold start meets
them in the stream. One that lies among the ids which it skipped is a loss.

I nearly assumed a loss whenever a cold start had to copy anything. A power cut during a migration would then reset tablets, which a
fault test rightly forbids. Markers have no false alarms. At first they only followed a repair's checkpoint, which left a gap of some
milliseconds. I took that for expensive to close, until I saw that a copy changes served buckets only under a hold. So the hold
lasts until a marker has named its ops: one commit in the log and one in Postgres longer.

One test had to change. It killed every node, dropped the slot and allowed no reset, and that cannot be told from a restore beside a
lost slot. It now pauses the followers, and allows no reset as before.

Knowing of a loss also mended something older. A restore can lose a client's record, and its checkpoints then had no write checkpoint
for two seconds, until it was enrolled again. The checker caught that once, on a machine so slow that the tablets' first enrolment fell
after a backup. A client with no record, and no position from after the loss, is now enrolled before its first checkpoint.

## When both sides go back together

[The skip of 16 eras](a-record-in-postgres.md#when-both-sides-go-back-together) was a floor, and two restores of one cold backup skip
alike. I looked for a cheaper proof than new names, since a reboot of one machine that runs both looks the same.

| Idea | Why not |
| --- | --- |
| Ids by the clock | Requests may open 1,000 eras at once, so each reboot would have to skip that many of 131,071. |
| A random skip | It makes equal ids rare, but the lost history's tags could be of any later era, and checkpoints could go back. |
| Inode numbers or birth times | They show `cp -a`, and not a snapshot of the block device. |

So a cold start on a Postgres that has restarted since the record was written renames every bucket. The special case for a cold
start after `pg_upgrade` went too, as it had no better proof. Restarting one side at a time costs nothing.
