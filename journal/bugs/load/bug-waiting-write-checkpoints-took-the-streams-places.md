# Waiting write checkpoints took the places of streams

**Found by** a tester of 0.5.0.

**How it showed.** With the source stalled, 400 tablets each awaited a write checkpoint. A node with 400 of its 704 streams then refused tablets, and reported room.

**Cause.** Admission took the waiting writes off the limit on streams, and none gave way. The report counted only streams.

**Fix.** A stream is admitted whatever writes wait. If the two together pass the limit on lasting connections, the newest write gets 429 and its SDK asks again. So the count of streams is the
whole answer. The sibling, one user's writes taking every other user's place, is closed too: heavy users may fill only half of the room for writes.

**Test.** `waiting_write_checkpoints_give_way_to_streams_and_leave_room_for_other_users`. It fails if no write gives way.
