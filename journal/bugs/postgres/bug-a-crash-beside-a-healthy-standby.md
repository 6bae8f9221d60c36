# A crash beside a healthy standby took commits back

**Found by** a model, in a test of failovers. The manual admitted it.

**How it showed.** A tablet had a row, Postgres crashed before its asynchronous standby had that commit, and the first checkpoint after the failover took the row
away. So it was beside a synchronous standby, if our role had `synchronous_commit = local`.

**Cause.** Only standbys that our own commits waited for held a checkpoint back. [The first look](bug-failover-takes-commits-back.md#no-fix-for-other-standbys) saw
two choices, to wait for every slot for ever or for none. It missed a third.

| Option | Verdict |
| --- | --- |
| Wait for every physical slot | One abandoned slot stops all sync, and a standby with no slot is missed. |
| Wait for any one standby | Nothing says that this one will be promoted. |
| Wait for replay | A promotion replays all that was flushed, and a delayed replica would never count. |
| **Wait for the flush of each standby that keeps up** | Chosen. One that lacks WAL which is 10 s old is given up. |

**Fix.** Each probe of the catalog also reads the senders' positions, in the same round trip. The stream already stopped at the position that synchronous
standbys had confirmed, so nothing above the source changed.

- A standby that disconnects is waited for too, since a link often fails before its primary does. The 10 s cover its next attempt to connect.
- The first version forgot them with its connection. A model showed that a plain restart of Postgres then left 5 s unguarded, since we return sooner than a standby
  does. The record now lists them, with the timeline. Waiting 10 s after every connect would have slowed clusters that have no standby.
- It also took any sender of the same name for the one that had gone, although most are called `walreceiver`. A default name now proves nothing, so such a standby's
  return costs the whole 10 s.
- One that was given up must keep up for 6 s. Otherwise a receiver that reports only at the end of each segment would stall the fleet each time.
- A flush that ends with a page may end inside a commit record. It counts only up to the last record boundary that a probe has seen.
- The role of the old manual sees a standby's position only through a slot. Refusing to run would stop those clusters at their upgrade, so such a standby gets a
  second's head start, and `validate` gives the grant.
- Where commits wait for synchronous standbys, the operator has said which may be promoted. Waiting for the others would undo the point of `ANY 1 (a, b)`.
- A `synchronous_commit` that is set for our role alone no longer turns the barrier off.

**Cost.** One more prepared statement in each probe. Beside standbys, each checkpoint waits for the slowest one's flush, and for 10 s once when one goes.

**What is left.** A standby that has been given up can be promoted without the last commits. One that is gone must not stop the
fleet, so those were published, and afterwards no server has them. A promoted base backup that never connected is the same.
`known_issue_a_failover_to_a_standby_that_was_away_takes_commits_back` shows it.

**Tests.** `a_crash_beside_an_asynchronous_standby_takes_nothing_back`, `the_synchronous_standby_is_waited_for_whatever_is_set_for_our_role` and
`an_asynchronous_standby_that_hangs_or_is_gone_does_not_stop_checkpoints`.
