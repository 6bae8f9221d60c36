# The barrier for synchronous standbys, and standing in for one

Six faults in [the first barrier](bug-failover-takes-commits-back.md) and around it were found by independent tests, by a model.

## How it showed

Each figure is one run of a development build, on a busy machine.

| Case | Before | After |
| --- | --- | --- |
| `*` in `synchronous_standby_names`, and the standby is stopped | The application's commits return, and `status` has no problem | They wait, and `status` says why |
| `*`, with a healthy standby that connected after us: a commit's mean time, four sessions | 150 ms | 0.6 ms, as with names |
| Transaction ids that we take under steady writes | 347 a second | 20 |
| Commits on an idle database that two clusters read | 330 to 490 a second | 6 |
| Postgres warns of wraparound | Nothing is published | No effect |
| A standby that applies after 1 s: the longest time between checkpoints | 9 s | 1.2 s |
| Sessions left by three kills while the standby is away | 3 | 0 |

`validate` also passed with the standby absent, and nothing noticed our slot on a former primary.

## Causes

- A barrier ran before every probe, and any commit in the stream called for a probe, a barrier included.
- Any notice was taken for a cancelled wait.
- We had accepted that a wildcard makes us a standby. So ingest let commits in unseen after 100 ms, to acknowledge them. That
  broke the application's durability, and its doubling patience was what bunched checkpoints.

## What Postgres does

From `syncrep.c` and `walsender.c`:

- A sender is a candidate only while the flush position of its client's last update is valid. Each update overwrites it.
- Only a valid flush position moves a logical slot.
- Among equal priorities, the sender that came first is the standby.
- The least position of several standbys is found by a loop that replaces an invalid one. Under `FIRST 2 (*)`, a write position
  of zero from us would let one real standby release `remote_write` commits.
- A cancelled wait has the generic warning code. The wait ends only at a cancel, a termination or the postmaster's death.

## Not being a standby

| Option | Verdict |
| --- | --- |
| Warn, as before | Patroni sets `*` by itself, at the worst moment. |
| Disconnect beside a wildcard | It stops sync for `ANY 1 (*)` with healthy standbys. |
| Never give a flush position, and call `pg_replication_slot_advance` | The slot must be free, so the stream would restart each time. |
| Give only what a barrier has confirmed | Safe, but we stay the chosen standby, and the barrier then waits for us. |
| **That, and take it back in a second update** | The first releases nothing new, and the second ends our candidacy. |

The limit holds with no wildcard too, since a probe sees a new setting only afterwards. With no standbys it is the end of the
WAL at the last probe, which covers every transaction that the probe admits.

It costs a line in Postgres's log each time, so beside a wildcard the slot moves only every 10 s. A standby's answer that falls
between our two updates releases nobody, and its next one does. Our heartbeat prompts that within a second.

One gap is left. If our role's commits do not wait and the standbys are named, acknowledgements are not limited, or a stale name
would fill the disk with WAL. A change to `*` can then release a waiting commit that the stream leaves out, until the next probe.

## The barrier

- It confirms a WAL position, not a snapshot, and so runs beside the application's own wait. It runs only for a commit that the
  stream waits at, 50 ms apart at least. A copy's snapshot is not read before its end is confirmed either.
- It waits for a flush even under `remote_apply`, which is all that a promotion needs.
- A barrier in the stream needs no barrier. Dropping them in the reader would have been simpler, but the proof of continuity
  counts every commit, and the last one that an earlier release read may be a barrier. The first draft also passed one with no
  probe at all, which could have acknowledged away the dead catalog rows that an idle position waits for.
- A cancelled wait is told by the notice's routine, which is never translated.
- Nothing is let in unseen. The list that an earlier release may have left still holds checkpoints until it is confirmed.
- No timeout ends a wait for a standby, so the next leader ends the session.

## The stranded slot

Dropping every slot of our name on a standby would also drop the copies that Patroni and `pg_failover_slots` keep, which are not
marked as synced. Those follow the primary's slot past the start of its timeline, and a stranded one never does. So one that has
not is named at once, and dropped when ours has been past that point for 45 s. Neither tool was run.

## Tests

`standbys.rs` of the ingest core, and `stranded.rs`. `commits_that_wait_for_us_as_their_standby_are_not_kept_waiting` demanded the
fault, and `beside_a_wildcard_commits_wait_for_a_real_standby` replaces it. Three tests waited for an unseen commit to be stored, and now
wait for `status` to name it.
