# The record's write queued behind a slow copy

**Found by** the case scale/copy-beside-many-writes. On a quiet machine a bystander waited 1.2, 1.2 and 1.3 s on 0.4.0, and 2.5, over 3 and 2.5 s on b281efb5. The limit is 3 s.

## Wrong guesses

The row index's new limit on lookups, and then slow syncs. But a profile showed every process idle during the stall, and it stayed with all files in memory. Work came in steps of half a second,
which is what the case's proxy takes for one piece of a copy.

## Cause

That proxy queues every message over 4,000 bytes behind the copy, in both directions. The record has gained marks and identities, which took its write to 4,804 bytes. Checkpoints wait for that
write whenever more op ids are needed. It sent the record as hex, and the query for the believed copies twice.

## Options

| Option | Outcome |
| --- | --- |
| Send only the pages that differ from those that were read | The node's own copy may be older than the one that it read, so this needs a second path. Not built. |
| **Base64, and that query once** | Chosen. |

This shortens the write by a third, which brings the case's under the proxy's threshold. A real link has no such threshold, so the gain there is only that third. A record with many revocations is still
sent whole, and still waits its turn on a full link. [The times](../../measurements/what-the-fixes-of-0-4-1-cost.md#two-stalls) are with the other costs.

## Test

`a_write_is_not_twice_the_size_of_the_record`. Without the fix, 3,000 bytes took 8,106.
