# Lifted write checkpoints went back after a second loss

It replaces [the ceilings for single users](bug-a-high-write-checkpoint-went-back.md), which caused it.

**Found by** two recorders that models wrote apart from each other, on all three sources.

**How it showed.** After a loss, clients that had never chosen a number carried ones that were one to over three hours above the clock. A further loss or restore took them back to the clock.

It stalls a stock SDK. On 0.4.1, after a loss, a write and a restore, `@powersync/node` 1.1.1 showed no new row for all of the 60 s that the test waits. Its core still awaited the higher number.

**Cause.** A chosen number that passed the cluster's ceiling gave its user a ceiling of her own, 2³² µs or 71 minutes higher. After a loss, each of her clients was lifted to that, and its next request
raised it by another 71 minutes. A restore then brought back a record that says *assigned*. Such a record is never renewed, because a cold start's floor is taken to pass every assigned number, and it passed only the cluster's ceiling.

By the code, no choice was needed either. A request's own record was compared with the ceiling as the request arrived, and a new leader's ceiling is 0 until it has connected.

The older known issue, a chosen 2⁶² that a restore takes back, has the same cause: some numbers lay above the ceiling that a cold start goes by.

## Options

| Option | Judgement |
| --- | --- |
| Record the user's ceiling before a lifted number is answered | It was recorded already. Nothing read it for an assigned record. |
| Renew every assigned record after a restore | Nearly every returning tablet would wait for the source. |
| Publish which users have a ceiling, and renew only theirs | It mends both, but adds a bucket and a rule, and still fails for the 257th user. |
| One ceiling that follows any chosen number | One client that chose 2⁶³ − 1 would use up everyone's numbers. |
| **One ceiling, and 400 for a number far above the clock** | Chosen. Every number that anyone has had is below the ceiling, so a cold start passes them all. |

**The rule.** The leader works out the answer when the request's marker arrives. If the ceiling does not cover that answer, nothing is written: the request waits for a raise and for another marker, while the stream goes on.
The check used to be made on arrival, with a margin of 2²⁴ for what waiting requests might add. Checking the answer itself needs no margin.

**How far is far.** A minute above the clock or the floor, whichever is higher. We first thought of a day, to be kind to clients' clocks. But the next cold start makes the lead everyone's, and if the source is then restored too, only the clock
is left. So the lead must be shorter than a restore takes. An SDK only ever repeats or counts on from a number that we issued. That is within the minute above the floor after a loss, and otherwise follows its own record, so it is never refused.

A node that answers a refused number by itself while the source is away applies the same limit.

## What 0.4 left

- A user's ceiling counts as the cluster's if it is less than a week above that. So an SDK that 0.4 lifted by hours goes on, even if its record is lost.
- A client whose record has a huge number may count on from it. The ceiling does not follow, so after a loss that client starts from the cluster's number, and its own got 400, [until its user was exempted](bug-an-sdk-with-a-huge-number-was-refused-for-good.md).

**Cost.** A client that chooses nanoseconds or random numbers is refused.

**Tests.** `a_client_that_never_chose_keeps_its_number_through_a_loss_and_then_a_restore`, `a_number_above_the_clock_outlasts_a_restore_to_any_earlier_record`, `a_number_far_above_the_clock_is_never_answered`,
`numbers_pass_those_that_release_0_4_lifted_for_one_user_but_no_huge_choice`, and `testing/sdk/lost-disks.test.ts` on all ten clients, in each mode that they have.
