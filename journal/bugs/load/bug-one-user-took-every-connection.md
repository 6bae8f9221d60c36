# One user's devices took every stream of a node

**Found by** a tester of 0.5.0.

**How it showed.** With 1,024 open files, a thousand devices of one user took all the places. Another user's only tablet was refused about 300 times in 30 s.

**Cause.** Places were counted before the token was read, and never by user. Only memory had heavy users.

**Options.** Letting a full node read tokens, to see whether the newcomer may displace somebody, makes refusals dear just when there are most of them. Refusing heavy users at three
quarters, as memory does, would cost a fleet of kiosks with one subject a quarter of each node.

**Fix.** `Places` counts each stream and snapshot for its user as soon as the token is read. The last 1% is for light users. When they use it, the heaviest user loses as many streams, so
that the reserve comes back four times a second. The node reports itself short of connections at the same line.

**Cost.** One user can hold 99% of a node's streams, and no longer all.

**Test.** `one_users_streams_leave_room_for_others_and_then_give_way_to_them`. It failed before.
