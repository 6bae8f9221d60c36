# Limits counted the wrong copies

A model found four ways in which 0.4.0 left out a row that was within the limits. One allowance of 30 MiB stood for three things: the user's limit, the size of a log entry, and the work of evaluating.

| Case | What was counted | Fix | Test |
| --- | --- | --- | --- |
| `timed-row-leaves-ten-minutes-early` | The copies of every stretch of time | Drafts have a room of their own, by what they take to store. Copies are counted when they are placed. | `a_timed_row_is_counted_by_the_copies…` |
| `joined-row-is-counted-once-for-each-path` | Each path to a bucket | A copy that is there already is skipped | `many_paths_to_a_bucket…` |
| `two-shares-in-a-chain-lose-a-row` | The 4 MiB at which a share gets its own bucket, for each link alone | It is counted for the row, with its names | `a_chain_of_shares_stops_copying…` |
| `deploy-drops-rows-that-fit` | The copies of the pending and standby configs | See below | `a_deploy_keeps_a_row_that_fits…` |

## Two configs
A row's ops and its record share an entry of at most 64 MiB.

| Option | Why not |
| --- | --- |
| 30 MiB for each config | Two configs and 16 MiB of kept values need 76 MiB |
| Spread a row over entries | A leader that died between them would leave ops that no record knows |
| Refuse the deploy | The row fits the new config, so that is no reason |

So the active config takes its room first. A table in which another config was crowded out is repaired when that becomes active, and its readers wait for that. A standby that lacks a row is dropped, as before.
The state of 0.4.0 has no such note, which is how the leader knows to read each table with left-out rows once more.

## A row that really is past a limit (KB19)
Holding its buckets would keep every checkpoint exact. But any user who can write one row could then stop everybody who shares a bucket with it, revocations included, until an operator came. And the buckets of such
a row are often what cannot be worked out. It stays left out, never counts as absent for a denial, and is named by `status` and `verify`.
