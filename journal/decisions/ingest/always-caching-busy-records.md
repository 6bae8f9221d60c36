# Always caching busy records

## The problem

A deploy or `verify` reads every record of a table, and pushes the busy ones out of the page cache. Below a budget of 2 GB the row index had no cache of its own, and with any budget it had none below
8 million keys. Each change of the stream then cost one read of the disk: 20,000 a second, against the 3,000 of a default cloud volume.

On a model of such a volume, 0.4.1 kept an unrelated tablet waiting for over 90 s beside `verify` under 25,000 changes a second, and for 19 s beside a deploy under 20,000. A prototype that only turned the
cache of busy records on made that 0.5 s and 4.4 s.

## Options

| Option | Verdict |
| --- | --- |
| Have copies drop the pages that they read | It also drops pages that the stream uses, since busy and idle records share them. A copy's writes would still push the rest out. Not built. |
| Take the cache's memory from the sessions' part | A read replica, or a node with a small index, would lose over two fifths of its tablets at 1 GB for nothing. Not built. |
| A cache that grows and shrinks with the sessions | An [earlier one](../code/work-set-aside-after-0-4-0.md) gave back less than it counted. Not built. |
| **Borrow up to a quarter of the budget, and grow only while the process has room** | Built. The cache never shrinks, so a voter with a large index refuses new tablets sooner. |

## What enters the cache

An index that fits is cached whole, as before. The least allowance of 128 MB, which only a burst of lookups had, now always holds, so the burst mode is gone. It also put off merges, which
[the gate](../store/one-gate-for-the-disk.md) now does. For an index that does not fit:

| Record | Place in its set |
| --- | --- |
| Written, and not cached | The last quarter, as before |
| Written, and cached | The front, as before |
| Looked up by the stream in a batch of under 512 | The last quarter. The write that follows moves it to the front. |
| Looked up in a larger batch | None. With its write it would count as used twice, and one large commit would empty the cache. |
| Looked up by a copy or `verify` | None |
| Of a table that fits, and that the stream keeps missing | The front, in one pass over the table |

The last row was not in the design. A million busy rows at 20,000 changes a second take 50 s to be touched once on average, so a job that began ten seconds after a start would find under a fifth of them cached. One pass
reads them in half a second of the disk's time. It begins once the table's misses have cost as much as the pass will, at 40 kB each. A table that did not stay in the cache gets another only after as many misses as it has records,
since the few sets that overflow by chance would otherwise start a pass every second. We reasoned this out, and did not time the cache without it.

A record read from the runs may be out of date by the time that it is admitted. So the reader notes how many buffers have been frozen before it looks in the buffers, and admits nothing if that has changed. A pass
also skips the keys of the frozen buffer, of which the cache may have been told already.

Filling the cache no longer pauses between steps. It makes one read at a time, and goes through the gate.

## Measured

[The gate's entry](../store/one-gate-for-the-disk.md#measured) has the figures of each change by itself.

## What is left

- Followers look nothing up, so they make no pass over a table. A new leader does in its first second.
- A copy's writes still displace the last quarter of the cache, since an entry does not say who wrote it.
- Records of over 255 bytes are not cached singly.
