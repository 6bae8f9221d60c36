# Snapshots in parts, and packed

## The problem

A snapshot was SQLite's own work, done again for each device and gzipped as it was sent. For a shared bucket of 500,000 rows that took 6 CPU
seconds, most of twenty requests at once were refused, a cut lost everything, and it was three times the bytes of a plain sync. This replaces
two decisions in [A finished database](a-finished-database.md): who writes the pages, and whether anything is kept.

## The floor

The SDK's format holds a row's data twice and its id seven times, in five b-trees with four orders. The floor for bytes is each row once. The floor
for CPU is to read, check and sort each row once (about 0.5 s), and to compress what is sent (0.4 s for the rows, 0.8 s for the file).

## Bytes

For a row of about 350 bytes, with a UUID:

| Option | Bytes a row | Outcome |
| --- | --- | --- |
| A plain sync, gzip | 139 | |
| SQLite's file, gzip | 427 | Before |
| Our own file, with a row's pages side by side so that gzip sees its copies | 367 | I had estimated 230. The matcher looks up only the starts of words, and an id in a record follows no quote. |
| The same, with a hyphen as a break | 277 | Kept, for clients without the package. Compressing also takes 0.8 s in place of 1.1. |
| The same with zstd, or with `gzip -6` | 237, 219 | No compressor gets the file near 1.3 times. |
| Packed: each row once, and the device writes the pages | 147 | |
| The same without each row's checksum | 141 | The client checks only a bucket's total, so the rows carry 0 and the bucket carries all. |
| The same with the hyphen | 125 | Kept. |

On a slow link a plain sync is compressed harder. Against that, packed rows were 1.05, 1.06 and 1.16 times the bytes for three shapes of row, and the
file 2.6 to 2.9 times.

Two other designs were weighed and not built. The package could time the first bytes and fall back to a plain sync. That gives up the snapshot on just
the links where phones are, after paying for it. Or it could read the ordinary stream and write pages from that, which would resume on any node.
But a later op may then replace a row whose page is written, and two buckets may give one id, so the device would have to hold or rewrite every row.

The price of the packed form is a second b-tree writer, in JavaScript, and the device's time: 3.5 CPU s for 500,000 rows where inflating the file took 2.6, and
65 MB more memory, on a loaded machine. On loopback the whole call is still quicker, as the server is. A test requires both writers to give the same rows, and
SQLite's `integrity_check` to pass, at every length of cell. Neither knows the SDK's schema: SQLite writes a skeleton with everything but the rows, and the
writers fill its empty trees.

## CPU

A part's bytes depend only on its buckets' heads. That took three changes: a bucket's position is its last op and not the checkpoint, rows
carry no checksums that depend on where lines were cut, and the client id is in the head. A part's id is then a hash of the heads, which gives the cache,
one writing for requests at once, and resuming on another node, all without any state between nodes.

The earlier entry said that hardly any two users have the same buckets. That is true, so the packed form has two parts, and the device merges them: users
share their large buckets, and differ in the small ones. The file cannot be split so, because its indexes interleave the two.

`BENCHMARK=snapshots npm run benchmark -w testing/sdk`, with a shared bucket of 500,000 rows, over loopback with gzip, on an idle 32-core AMD EPYC
virtual machine. Each figure is the median of three, with 5e751ae and this version taking turns. A plain sync is 54 MB.

| What | Node's CPU seconds, before and now | MB written | MB sent to each | Refused |
| --- | --- | --- | --- | --- |
| The package | 4.5, 1.0 | 487, 208 | 191, 53 | |
| The package, for the next user, who has other small buckets | 4.4, 0.15 | 487, 0.05 | 191, 53 | |
| Twenty such requests at once | 74, 2.5 | 7,788, 209 | 191, 53 | 4, none |
| The file | 4.4, 2.0 (1.95 to 2.13) | 487, 328 | 191, 127 | |
| The file, for the next user with the same buckets | 4.9, 0.19 | 487, 0 | 191, 127 | |
| Twenty of those at once | 65, 6.2 | 6,327, 328 | 191, 127 | 7, none |

The package's whole call takes 3.9 s for the first user and 3.1 s for the next, where it took 6.4 and 5.9.

Sorting in runs of 8 MiB in place of 32 was meant to keep a run in the processor's cache. Six runs of each showed no difference in CPU (3.0 to 4.3 s against
2.9 to 4.4, on a loaded machine without LTO). It stays because it takes 24 MB less memory. Filling a saved batch of pages again took the device's warm loop from
3.3 to 2.5 µs a row.

## What is left

- Under steady writes to a large bucket, each request finds other heads and writes its own part. Requests now wait up to 45 s for that, so twenty are slow and not refused.
- Then only the node that began a download can resume it. Behind a balancer the package tries eight times, and falls back to a plain sync. Relaying from the
  node that has the part would close that.
- A download does not survive the app's restart, since the device's writer has its state in memory.

## Resuming across a deploy

A kept part could be resumed by anyone who still had its buckets' names. Once [an edit kept those names](../deploys/keeping-buckets-through-an-edit.md), that no longer
proved the right to read it: a column that a deploy had hidden could still be fetched. A part now records its config's version, and an outdated one is
resumed only under that version. Discarding every part at a deploy would also have done, but would rewrite those whose buckets did not change.
