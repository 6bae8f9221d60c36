# In a rolling upgrade, each bookmark that met an old node cost an era

Found by an independent test of [bookmarks](../../decisions/restores/the-tablet-says-which-history-it-is-from.md), by a model.

## How it showed

Three voters of 0.3 had been rebooted once together with Postgres, and were then upgraded one at a time under writes. Twelve tablets
reconnected to random nodes. The era went from 18 to 124 in the 30 s for which the releases were mixed. With no such reboot, it stayed at 1.

Requests may open 1,000 eras at once, and then one every ten minutes. A real fleet would spend those in the upgrade. Old nodes would then keep
such tablets waiting, and `erase`, `--fold-all` and cold starts would be short of eras for a week.

## The cause

Once a cluster has ever lost checkpoints, a node of 0.3 looks for positions in the current era under a name that it never served. It takes one for a
sign of the lost history, and has the leader open an era before it answers. Every bookmark is such a position. The design had considered what an old
node fails to notice, and not what it notices wrongly. No test runs the old program.

## Options

| Option | Verdict |
| --- | --- |
| The leader refuses those requests | The old node then refuses the tablet. And the leader may be old too. |
| Give the bookmark a prefix of the sync config | It would change with deploys. |
| No bookmark until the first cold start | A cluster that is only ever rolled would never get them, and old replicas can outlast a cold start. |
| **Withhold it while an old node answers** | Built. For the tablet that is the same as a visit to an old node, which was safe already. |

It applies only to a cluster that has lost checkpoints, and only while positions count without a bookmark. Once they do not, no old node serves.

A snapshot still has a bookmark, and so does a stream that opens before its node's first survey. Each such tablet can cost one era.

## Test

`a_bookmark_is_withheld_only_while_positions_count_without_one`, in the drill. The upgrade above was run again with real processes.
