# bucketsync could release a commit that waited for a synchronous standby

**Found by** a reader of 0.5.0.

**How it showed.** `synchronous_commit` is `local` by default, and one commit asks to wait for a standby that is away. Patroni then sets the standbys' names to `*`. Postgres
takes bucketsync for a standby, whose flush position is already past that commit.

**Cause.** If commits did not wait by default, all WAL counted as confirmed.

**Fix.** An end of WAL counts only once every transaction that was open then has ended. A commit that waits is still open. Waiting for the real standbys, as first proposed, would
have stopped the slot whenever one was away, though no commit waited for it.

**Cost.** In that setup alone, a long transaction holds back the slot's confirmed position. It holds back the WAL that the slot keeps anyway.

**Test.** `a_commit_that_alone_asks_to_wait_is_not_released_by_a_later_wildcard`.
