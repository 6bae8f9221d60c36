# The tablet says which history it is from

## The problem

A reboot and a restore leave the same bytes on the servers. Three bugs came from guessing between them:

- [A reboot of both sides](../../bugs/restores/bug-a-reboot-renames-every-bucket.md) renamed every bucket, so the whole fleet downloaded everything.
- [A cold start without the slot](../../bugs/restores/bug-downloads-after-a-loss-that-touched-nothing.md) restarted every cut download.
- [A restore that left no trace](../../bugs/restores/bug-what-a-cold-start-cannot-know.md#a-restore-that-leaves-no-trace) passed for a restart, and tablets kept wrong rows.

The first file has the designs that lost, with their numbers. This one is about building the one that held: a bucket with no rows, named for the
last cold start. It is a *bookmark*, since the cluster already has a witness.

## The model

`crates/base/model/tests/bookmarks.rs` tries every order of writes, backups, reboots, restores and cuts, with ids that collide as often as they can.
With four writes and two cold starts it has 2,593,228 states, and none has a wrong row, a failed checksum or a needless download. That took 54 s, so the test
keeps three smaller bounds. It also leaves out each rule, and asserts the shortest story that follows.

| Without | The story |
| --- | --- |
| A branch at every cold start | A restore looks like a restart, and a cut download misses a row |
| Refusing an unknown bookmark | The same, when the lost history had a reboot |
| The branch's end, for positions | One history sets a row to A and then B, the other to B and then A. The sums are equal. |
| The branch's end, for the bookmark's own position | A cut download stands before the backup, and aimed past it |
| A MOVE before an unfinished line | The same, under a bookmark from before the backup |
| Dropping doubted buckets in the first line | A cut leaves the new bookmark beside the old rows |
| Keeping the old bookmark until the new one is stored | A cut leaves no bookmark, and a mere reboot costs a download |
| Doubting tablets with no bookmark | A tablet from the last release keeps a wrong row |

The seventh rule is new. The first design dropped the old bookmark in the first line, and a wave after a reboot is just when links are cut.

A consequence of the sixth is that no position from another history gets a CLEAR any more. The bookmark's MOVE would vouch for it first.

## Where the ancestry is kept

| Option | Verdict |
| --- | --- |
| A field of the event that confirms a cold start, kept in the store's timeline | My first plan. A node of 0.3 drops fields that it does not know, so it would come out of its upgrade with no ancestry, and pass that on in copies. |
| The same, with the whole list in the leader's state, announced again on request | A leader of 0.3 drops that too. |
| A new kind of event | A node of 0.3 stops at it. Upgrading a sole voter is a cold start, and its replicas must go on. |
| **Rows of a bucket** | Built. Every release stores and copies them, and the leader needs no state, since no row is ever replaced. |

Rows are never removed, and a cold start adds one or two. A node reads them once after each cold start.

Naming branches by Raft's incarnations would have saved the random draw. But a cold start that a node of 0.3 leads writes no row, so every bookmark
would have become unknown. As it is, such a start stays inside the branch, and the ids that it skips still show what it lost.

## What it costs

| | Added |
| --- | --- |
| A live update | One comparison of two ids, and no bytes |
| A tablet that returns | One position in its request and one entry in its checkpoint, about 80 and 100 bytes before compression. Its positions are judged under one lock, where each took its own. |
| A fresh tablet, or a bucket of several lines | One line with a MOVE |
| The first return after a cold start | That line, one more entry and a diff |

These are counted, not timed. The first design sent the MOVE at every checkpoint. But a client moves every position at a completion, and only
an unfinished bucket leaves rows out, so the MOVE is due only before a line that ends in a tagged position.

## What the SDKs show

From the source of their SQLite core, and `testing/sdk/bookmark.test.ts`:

- Progress is reported for each priority, and the core shows rows past pending uploads if *all* buckets have priority 0. A fixed priority would have
  disturbed one or the other, so the bookmark takes that of the tablet's least urgent bucket.
- The core resets progress when a bucket has had more ops than its `count`. A download that is cut three times gets three MOVEs, so the count
  must rise with them. The server keeps nothing between connections, so the count rides in the tag of the MOVE's id.
- A bucket with no subscriptions is in no stream's status.
- A MOVE in the middle of a later download was not announced, so that download's progress ends one op past its total.

## Beside release 0.3

Its nodes would serve a tablet from a lost history. The first design went on renaming while one might be left. That keeps all the renaming code, and
nothing proves that a replica is gone. Instead, once a cold start has been in doubt:

- The log confirms the incarnation with its top bit flipped. A node of 0.3 does not take that for its own, and is not ready until it is upgraded.
- The record in Postgres counts one more renaming than the log. A leader of 0.3 then renames every bucket by its own code, and all is as it was.

So a reboot of both sides in the middle of an upgrade costs at worst what it did before, and the old nodes' share of the capacity.

A tablet with no bookmark is judged as 0.3 judged it, up to the first cold start in doubt. After a restore with no trace, such a tablet could be from the lost
history. So a cold start that finds every node upgraded also stops believing them past its fork. Two cases remain, both as they were in 0.3: an old node is
still there or does not answer in time, or the tablet's download was cut before the fork and aimed past it. To close the second, every upgrade of a single node would have to restart its running downloads.

## What else had leant on new names

Ids can now be used twice under one bucket name, so I looked for whatever took them to be unique.

- A replica that took a copy kept its streams and cached lookups if the copy had its last checkpoint's id. It now also asks for the same incarnation.
- Write checkpoints and the opening of eras took unknown names as the sign of a loss. They now ask the bookmark. That also mends the checkpoint that went
  back for a tablet with no rows, which had no position to show.

## What is left

If the nodes' memory is restored too, no process starts and nothing is drawn. No server can notice that from inside.
