# Three seeds, and two gaps at a cold start

## The problem

Three of 50,008 [simulated runs](simulating-the-cluster.md) failed, and that entry listed two gaps that no seed had reached. We had
put two of the seeds down to a lost record in Postgres. That was a misreading: the story prints that fault, but it does nothing in a run
that changes its voters. All three were the product's fault, and the judge is unchanged. Each fault below has a scripted run, which
fails when its fix is taken out.

## A change of voters that was made twice

In seeds 5019652 and 5047310, every disk was restored to a moment between the two entries of a change. The operator had since undone
that change, so the record named the old voters. They are one side of the joint membership, so the cold start went ahead, and its
leader finished the change, as leaders do.

| Option | Verdict |
| --- | --- |
| Start with the recorded voters alone | Not built. The coordinator must write an entry, so every voter is needed, even after a plain power cut in the middle of a change. |
| Finish the change only if the log has reached the record's entry | Not built. The cold start overwrites that part of the record, so a later leader could not tell. |
| **A change that a cold start inherited ends on the side that the record names** | Built. Raft may leave a joint membership for either side. The model checks it beside a lost record and the old leader's late write. |

The price is that a change which had not reached the record is dropped by a cold start. Its command has failed by then.

## A copy that could not lead

In seed 5015442 a coordinator had just restarted, and gave a voter a copy before anything was committed. Its machine held entries up to
225, but it knew only those to 207 to be committed, so the copy's log ended there. A voter whose machine is ahead of its log cannot lead.
Then the two other disks were restored, and the cluster went on from entry 104.

What any part of a machine holds was committed. So a coordinator now replays that far at once, and a voter's copy waits for the replay.
Refusing the copy until there is a leader would deadlock, since the election may need that voter.

A real node applies entries while it exports, so its parts can still differ by a few. Such a receiver cannot lead for the round trip in
which it fetches them, just as it cannot during the import. That matters only if a majority of the disks are lost in that moment.

My first scripted run passed without the fix. The abandoned cold start had an excuse of its own, since its coordinator's disk was then
lost. The run now looks at which entry the next start inherits.

## A survey that outlasts the grace

Restarted voters wait 3 s for one that holds more. That one could be in the middle of a survey, waiting up to 11 s for a late peer.

| Option | Verdict |
| --- | --- |
| Wait longer for the better voter | Every one-way partition would pay for it. |
| Limit every survey | A peer whose round trip is over the limit would never be heard. |
| A limit that grows with the time without a leader | What we had. It left the gap for a voter that had long had none, or was out of Raft. |
| **Once a survey is slow, keep surveying the punctual peers beside it** | Built. Their answers are used only if they let the node leave Raft, join, or become a candidate. The others wait for a candidate without limit, so that can afford to be patient. |

## A wrong clock

If the record and the invited disks have all forgotten a cold start, only the time says that the next one is later. It was the
coordinator's time.

| Option | Verdict |
| --- | --- |
| Prefer the branch that the record names | Wrong when it is the record that was rolled back. Two histories differ only in which restore came first, and no stored state tells them apart. |
| Postgres's clock | A restored machine is the likeliest to have a wrong one. |
| **The median of the answering voters' clocks and Postgres's** | Built. That is at least three clocks in a cluster of three, so one may be wrong by any amount. |

Two wrong clocks, with a restored record and a restored disk, can still pick the older branch. Tablets are then protected as after
any restore.

## A deploy that came too early

After a restore, `deploy` could succeed before the leader had read the record. The leader then found a lost deploy, and waited for
the operator who had just been. Making the command wait for Postgres would have stopped deploys during an outage. Instead the log notes a
deploy by hand, with its incarnation, and the comparison accepts it. It counts for no later incarnation, which may be a restore of
this one.

## A cut download that the last release began

That release tagged only some cut positions. An untagged one is the id of an op, like a finished download's, so nothing tells them apart.
It matters only if the checkpoint that the download aimed at is lost, which takes a restore to before the end of the upgrade.

| Option | Verdict |
| --- | --- |
| New names at the upgrade | Every tablet would download everything. |
| After such a loss, refuse every older position | A tablet that has started over ends at an old id again, and would be refused for ever. |
| New names whenever such a loss must be assumed | An upgrade beside a lost slot would cost everything. |
| **New names when Postgres proves the loss** | Built: the slot was acknowledged past the log, or the record is two writes ahead. It applies to logs that end less than 24 eras, about a day, after this release first led. |

Not covered: an upgrade that takes longer than that day, and a loss of the old release's last moments that left no trace, because its
markers named no ids. Losses that happened before the upgrade are in the changelog.

## Sharper faults

The planted bug ranks logs by generation alone. It bites only if a voter that lacks a committed entry wins the tie, and other faults
interrupted or excused most such starts. So a new fault waits for each step's effect in place of a time, and every run ends with it once
more, after the cluster has recovered. That also starts the cluster from whatever logs the storm has left.

| Seeds that fail, of the first 200 | Rank by generation alone | Rank by generation and term | No bug |
| --- | --- | --- | --- |
| The earlier faults, on the code with these fixes | 24 | 12 | not run |
| With the fault that waits | 29 | 18 | 0 |
| And once more at the end | 92 | 47 | 0 |

I expected the fault alone to do it. But only three runs in ten may draw it, and it bit in about half of those.

## What the next 100,000 seeds found

Seeds from 6000000 ran with the fixes above, and 4 of 50,000 failed. Those from 7000000 also had the new faults, and 8 failed.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 6039483, 7035070 | A machine was found damaged just after `voters recover` had been accepted. The order went ahead, labelled the machine whole, and gave out copies of it. | No start is made from a machine that was given up, and the log asserts it. |
| 7004771 | A coordinator's disk was emptied just after it had invited a voter. That voter asked it for a copy, and gave up the best log for an empty one. | Only a voter that has caught up gives a voter's copy, and it must have the lineage of the admission. |
| 7012283 | A candidate's clock jumped, as after a pause, which used up its wait for a better voter. | The wait counts only time in which the node ran. |
| 7030485 | Two former voters with restored logs each started the cluster, to hand over to the recorded one. The later start came to nothing, but its entry outranked all that the earlier had committed. | A cold start's own entry has no rank until a leader's follows it. |
| 7032609 | My own change above. A leader dropped itself with an inherited change, and then stood in the way of the next start. | The exception for a leaving voter covers either side of a change. |
| 7016559 | After a restore, the one recorded voter with data knew itself only as a learner, so it never read the record. | Any node that could lead reads it. |
| 7043833 | A founder was damaged before it had led, and its one entry counted as data. | It no longer does. |
| 6002678, 6019822, 6025279, 7033419 | The harness. Every voter was emptied and listed only itself, and Postgres had restarted. That is staging on a dump of production, so they rightly called nobody. | The simulated operator corrects `--peers`, as the message now asks, and only if every voter is in that state. |

Each has a test that fails without its fix. Three of my scripted runs did not at first, which only taking the fix out showed.

## A wait that was already used up

Of the 50,000 seeds from 8000000, two failed, and for one reason. A candidate had spent its grace waiting for one thing, and had none left
for the next.

- In 8006188 the better voter accepted a start that too few could hear of, and stayed in it for the 3 s that invited voters are given.
- In 8017322 the candidate slept through a whole incarnation, and woke to find its better voter's call timed out.

The wait now starts again when the record changes, or a better voter appears, falls silent or takes a step. One that is in a start with no leader
gets 6 s. After 15 s news no longer counts, or a coordinator that nobody can call would hold the others up for ever.

## Where it stands

| Seeds, 50,000 each | From 6000000 | From 7000000 | From 8000000 | From 9000000 |
| --- | --- | --- | --- | --- |
| Failed | 4 | 8 | 2 | 0 |

Each batch ran on the code that had the fixes for the one before, and no seed was set aside. One clean batch does not show that no fault is
left: at the third batch's rate, about one in seven would be clean by chance. [A fix for stale names](../cluster/names-and-the-roster.md#connections-that-outlive-dns)
came after the fourth. With it (288a2b4), the 50,000 cluster seeds from 10000000 and the 20,000 ingest seeds from 600000 all passed too.
