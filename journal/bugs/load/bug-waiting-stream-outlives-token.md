# A stream that waited for its user's turn went silent, and outlived its token

**Found by** an independent stress test, by a model.

**How it showed.** Sixty kiosks with one `sub` downloaded from an overloaded node. They heard nothing for 55 s, and were still open 32 s
after their tokens had expired.

**Cause.** A step waits twice: for one of its user's turns, and then for a thread. Only the second wait had a timer.

**Fix.** Both waits send keepalives and check the token, through one function. The future of the turn is kept across the timer, so the
stream keeps its place. The other waits of a stream (its opening, memory, a full socket) already had timers.

**Cost.** None.

**Test.** `a_download_that_waits_behind_its_own_users_others_gets_keepalives`.
