# Lookups that change op by op

## The problem

Each session read its whole lookup again after any change. With 500 users behind 200,000 rows, one insert a second took four cores.

## Sharing

A lookup of over 128 rows or 8 readers is a counted set, kept once. Smaller ones stay with their session, since a Fieldline
tablet's has 40 rows and one reader.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who hears of a change? | Every session, which then finds nothing new. Waking 5,000 tasks alone is over 10 ms. Or one session for all, whose full socket would delay everyone's revocations. | One thread, which wakes sessions only when a result comes or goes. It gives progress only: a session that is ahead of it advances the set itself. |
| How does it read the change? | A cursor, as a tablet does. It skips superseded ops, so the set is unknown at the checkpoints in between, and a session may be aiming at one. | Every op, from the memtables. A log of the last 4,096 results that came or went gives the set at any recent op. |
| What does a REMOVE take away? | Reading the old PUT, which may be on the disk | 96 bits of each row's identity, mapped to its result |

These were weighed on paper, and only the last column was built. With a million rows and 5,000 users, the thread had used 10 ms
in all after the first second or two of 100 inserts a second. The load above takes 0.04 cores.

## Following only the difference

Each granted bucket counts the paths that lead to it. Results that came or went are walked alone, and their paths added or
taken away. That is exact only if the lookup is the last on every route that uses it, and if a bucket that stays keeps its
priority and subscriptions. Otherwise the session works everything out again, which is always right.

The scenarios then showed the opposite shape: 9,000 lookups of one row, a folder each. No lookup was large, and a commit cost
80 ms in a debug build, with the last verified after 479 ms. Two changes brought that to 10 ms and 57 ms:

- A session with over 128 buckets and lookups keeps its small lookups' results as text, and so has a difference for them too.
- If one walk alone reaches the lookup, and the rest of the route reads nothing from before it, the walk starts there.

## A wrong guess

We blamed the simulator for the unrelated tablet's 931 ms wait in `hot-row`, and gave that tablet a runtime of its own. It
still waited 628 ms on a quiet machine. The cause is not known.
