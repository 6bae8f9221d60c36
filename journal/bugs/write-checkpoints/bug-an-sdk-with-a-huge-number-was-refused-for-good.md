# An SDK with a huge number was refused for good

**Found by** a model, with stock SDKs through an upgrade from 0.4.1.

**How it showed.** On 0.4.1, a client of one's own chose 2⁶² as its write checkpoint, and the disks were lost. That lifted every client of the same user above 2⁶², stock SDKs included. After the upgrade and a second loss,
`@powersync/node` 1.1.1 in the mode `requests` got 400 at each connect, and never synced again. On 0.4.1 it had gone on.

**Cause.** [One ceiling](bug-lifted-write-checkpoints-went-back.md) refuses a number far above the clock, unless it follows the client's record. We held that an SDK is never refused, since it only repeats what we issued. But 0.4 had issued huge numbers, and the record that shows this was lost.

| Option | Judgement |
| --- | --- |
| Let the ceiling follow | One client could use up everyone's numbers. |
| After a loss, lift each of that user's clients again, as 0.4 did | It would give huge numbers to clients that never had one, and the next restore would take those back. That is the bug which one ceiling mended. |
| **Let that user's clients choose any number** | Chosen. The source's record still lists the users concerned, at most 256, and no user is added. Their huge numbers are not reserved. An SDK posts its number before it opens a stream, which writes its record again. |

**What is left.** Such an SDK in the default mode asks the server for its numbers, so nothing tells it from one that never had a huge number. After a loss or a restore it showed no new row for the 45 s that we waited, and went on at its next write.
It is then back among ordinary numbers, unless the restored record is huge too. The rows that it shows meanwhile are a true checkpoint.

**Tests.** `a_user_to_whom_release_0_4_gave_a_huge_number_may_count_on_from_it_after_a_loss`, and `known_issue_a_huge_number_of_release_0_4_goes_back_for_a_client_that_does_not_choose`.
