# Wrong clocks made a cold start pick the older branch

It was [a known limit](../../decisions/tests/three-seeds-and-two-gaps.md#a-wrong-clock), which an independent test by a model reproduced on real processes.

## How it showed

Postgres and one disk were restored to before a cold start, and two voters whose clocks were an hour behind made another. A later plain
restart of all three nodes went on from the third voter's log, which was of the forgotten start. Published checkpoints were lost, and
the tablet downloaded everything again.

## The cause

Two starts that know nothing of each other are ranked by the clocks alone, and the highest rank always won.

## The fix

The conflict is visible: each of the two logs has entries of a start that the other lacks. The higher one now needs a second witness,
which is the record or a majority of the disks. The lower one wins if both are on its side, and Postgres has not restarted since the
record was written. That last part is what the earlier entry missed when it said that no stored state tells the histories apart. In every
other case the nodes wait for an absent voter or for `voters recover`, which then accepts either branch. The table is in `branches.rs`.

| Tried | Why not |
| --- | --- |
| Always ask | The case above has all the evidence that an operator would have, and would be an outage. |
| Believe a record from this run of Postgres by itself | It can be rolled back by SQL. A start that wrote one entry on one disk and then died would outrank all that followed it. |
| The latest clock, in place of the median | One fast clock would then be enough. |

## The cost

A cold start with two branches and no such evidence needs a person. No message or format changed. A node of the last release
still goes by the clocks, if it is the one with the higher rank.

Tests: `forgetting::the_record_and_a_majority_outweigh_two_wrong_clocks` and
`an_operator_chooses_the_branch_if_the_record_may_have_been_rolled_back` in the simulation, and `step::tests::branches`.
