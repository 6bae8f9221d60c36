# A copy across snapshots

## The problem

`CREATE INDEX CONCURRENTLY` waits for every older snapshot in its database. So that migrations would not wait for us, a copy gave up its snapshot and
began its table again. A job that reindexed *other* tables every 0.3 s then starved a repair for ever, with its readers held.

## Options

| Option | Verdict |
| --- | --- |
| Never give way | The index waits for the whole copy. An `ALTER TABLE` can queue behind it, and the application behind that. |
| Give way once | At most twice the work, and simple. But a long copy still delays each migration that meets its second attempt. Kept as the fallback. |
| Hold the snapshot in another database | Postgres does not let it be imported from there. |
| Resume by key order | It needs an index scan, which is random I/O, and a key. |
| **Go on from the same page under a new snapshot** | Chosen. |

The copy already leaves alone every row that the stream has written since its snapshot. Any other row is the same in every later snapshot, and has not
moved. So only two things are new.

- Rows of the later snapshot wait until the stream has passed it. Otherwise the copy would write a version that the stream has yet to bring.
- A piece that is cut short is read again from its start, so a key may be seen twice. Readers get a second to finish their piece, and that doubles,
  so a slow link ends too.

One shortcut had to go. An update that changes no synced column was dropped without being noted. But it moves the row, perhaps to a page that has been read,
and the copy would then have removed it as unseen. The shortcut is now off while its table is being copied. A test moves such rows, and fails without that.

Counting identical rows and `verify`'s totals need one snapshot. They use the fallback, and still give way if any session queues for the waiter's lock.
Postgres cannot see that deadlock, since part of it is in our process.

A copy that is reading also goes on when its table gains a partition, and is followed by a copy of that partition alone.

## Proof

The simulation's snapshots are awaited at random, and then give changed rows in any version, and others twice. A copy that does not wait for the stream fails 1 seed of 700, and no scripted test, so
that rule rests on long runs.

Of the first 12,000 new seeds, one failed here, and the fault was the fake's. It told written rows from others by comparing tuples, so an unread column that was
dropped and added again made two rows count as moved, and it left them out. Postgres moves no row for that. With only that comparison mended, the seed passed.
