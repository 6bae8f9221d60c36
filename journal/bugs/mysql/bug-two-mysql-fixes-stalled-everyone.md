# Two fixes for MySQL stalled everyone

**Found by** a model, in a test of those fixes. Neither gave a wrong row.

| Showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Updates of 16 parents with ten child tables, twice a second, put an unrelated table 44 s behind, from 0.11 s | [Following moves](bug-steady-writes-outran-mysqls-fetches.md) was tried for every update, with a lookup for each parent | It is tried only if the cascade reaches a key or a further child | `a_cascade_that_reaches_no_key_takes_one_lookup_for_all_parents_on_mysql` |
| One request for a write checkpoint stopped deploys for as long as the only server was read-only | The refusal to confirm it ended the session, and each new one tried the same request | The waiting requests are refused, and the session goes on | `a_read_only_server_refuses_write_checkpoints_and_nothing_else_on_mysql` |

For the second, keeping the requests and sending markers that confirm none would need each marker to say which it is. SDKs ask again anyway. Undoing the fix would bring back confirmations of writes that the server lacks.

**Left open.** Another model restarted a node beside such a server, after a deploy. That counts as a possible loss, so a returning tablet needs a number before it is served, and it got 503. 0.4.0 served it.
Serving it with no number could let its write checkpoint go back, so the wait stayed, until [a later fix](bug-returning-tablets-waited-for-a-read-only-mysql.md).
