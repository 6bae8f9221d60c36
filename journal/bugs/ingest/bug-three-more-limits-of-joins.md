# Wide joins stalled a cold start, misled `verify` and swelled `explain`

**Found by** a model: the first in the test of the fixes to large rows, the others in reviews of those fixes.

## A cold start

Six rows listed 2,000 parents each, and one commit moved the 12,000 parents while the node was down. It then did about 60 changes a second, and served nobody meanwhile. Without a restart the commit took 1.4 s.

A replay places children after each change, so that it supersedes all that a lost log may have. Each wide row was so placed once for each parent.

| Option | Judgement |
| --- | --- |
| Place early only when a link changes twice | Unsound. One parent may leave a bucket and another enter it, and the lost log may have placed the row in between. |
| Put every such row again, in all its buckets | Every tablet would download it, though nothing was lost as a rule |
| Stop after 100,000 marks in one transaction, and take a loss for granted | Chosen. A replay beside an archive always does that. It costs a download only to tablets that cannot show that they had no lost checkpoint. |

Test: `a_cold_start_does_not_place_a_row_for_each_of_its_parents`.

## `verify`

A share closes when a row's copies pass 4 MiB, and their names now count. So 0.4.0 left shares open that today's code would close. `verify` worked the row out as if it had, and called the copies extra.
Either way of serving is right, and the link says which is in use. So a comparison now closes nothing.

Test: `verify_accepts_the_copies_of_a_share_that_other_limits_left_open`.

## `explain`

It read all the links of a hop at once, and kept each bucket's name once for each element that led to it. It now reads one link at a time, keeps a name once, and stops at ingest's 4 MiB of names, which it gives as the reason.

Test: `joins_are_followed_no_further_than_ingest_follows_them`.
