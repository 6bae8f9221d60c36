# An erasure made a running download start over

An independent test of the store, by a model, found it.

## How it showed

A row was deleted, and a fresh tablet then began a slow download, so it never had that row. `erase` sent it a CLEAR on its open connection.

## The cause

An erasure waits only 10 s for a reader, which then goes on to a newer checkpoint with a new cursor. The first cursor knew that the tablet
needed no REMOVE up to its checkpoint. The second knew only the position's tag, which rounds that down to the start of the era. So the erased
REMOVE looked like one that the tablet might need. A reader that a merge had overtaken lost the same knowledge.

## The fix

The session's position keeps the checkpoint that the download first aimed at, however often it is overtaken.

A row that leaves *after* the download began may have been sent, so its erasure still costs a CLEAR. So does a reconnect, since the
tag is all that a tablet can carry. The manual now says both.

## The cost

Eight bytes for each bucket of each connected tablet.

Test: `a_download_that_began_after_a_row_had_left_keeps_what_it_has`, in the drill.
