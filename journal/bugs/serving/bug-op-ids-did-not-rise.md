# A client that checks the order of op ids never synced

**Found by** an independent test, by a model, with `@powersync/standalone-client` 0.1.3. That client has no SQLite. At an op whose id is not
above the bucket's last, it drops everything and connects again.

## Causes

Both came from taking what the SQLite core accepts for the protocol.

1. The MOVE that [makes `count` exact](../../decisions/store/an-exact-count.md) had the id of the bucket's last op. If that op was an update, so had the PUT before it.
2. [Long lines](../../decisions/serving/lines-for-the-device.md) were sorted by row for any client that sent `streams`.

## The MOVE

| Option | Outcome |
| --- | --- |
| Fold it into the last PUT | A head does not say whether its last op is live, so `count` would be one too high, and progress would stop short of 100%. |
| Give it the next id | That is a tagged id. It would become the position, and mark the download as cut off. |
| **Send it before the last op, with the id just below** | Chosen, for all clients. It is never a line's last op, so it is never a position. |

We assumed that this id is always free, since ids are 2^17 apart. The random test of compaction, which now checks the order, showed
otherwise: in the last era, the tag of the line before can be that very id. Then there is no MOVE, and `count` is one too high.

## Who gets sorted lines

| Sign of the SQLite core | Outcome |
| --- | --- |
| The user agent | The Rust SDK sends none, like many hand-written clients. |
| BSON | Kotlin, Swift and .NET ask for NDJSON. |
| `"binary_data": true`, which the core always sends | Covers every SDK, but another client may copy it. |
| **That, with a stock SDK's user agent or none** | Chosen. |

The two mistakes do not cost the same. A strict client that gets sorted lines never syncs. A core that gets unsorted ones loses little, because
its lines are still long: on the mock server, 3.2 s against 3.1 s with 20,000 ops a line, and 6.5 s against 4.8 s with 5,000. Nothing was timed again.

**Cost.** A node with both kinds of client keeps each long line twice.

**What is left.** A reset begins with a CLEAR of id 0, and the rows after it keep their old ids. By its rule, a strict client then starts again
from nothing, once. The fix was tested against that rule. The client itself could not be installed, and was not run.

**Tests.** `op_ids_rise_unless_the_client_is_the_sqlite_core`, and three of four readers in every drill.
