# A timed share changed its bucket as its end neared

**How it showed.** Through a hold of 11 minutes, a stock client was compared with Postgres's answer. It lost 4 shared rows 10 minutes early. With Postgres down it lost none.

**Cause.** A share keeps the way in which it was first served, and that was told by its membership of the link. The member's data has the share's [slots](bug-a-long-outage-took-lasting-grants.md), which change 10 minutes before its end.
It then looked like a new share, and took a bucket of its own if one of the user's first 64 had gone. So its rows left their spare, which a held tablet loses whole, and the fallback does not grant the new bucket.

**Fix.** A timed share stays copied if its row was copied under the same link. Applying that to all shares would also keep a share that is given to another user from being one of their first.

**Test.** `a_held_tablet_keeps_the_copied_shares_that_near_their_end_after_one_of_its_first_has_ended` failed before.
