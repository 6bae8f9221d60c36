# A former MySQL primary published a commit that its successor lacked

Found by a model, in the test of [the fix for failovers](bug-mysql-failovers-took-commits-back.md). The old primary restarted
read-only, and its recovery committed what no replica had. The address led to it for 10 s. Tablets got that row, and the real
primary was then refused for lacking it.

That fix asked only whether a server lacks our past, and not whether it has another. A former primary with unread transactions of
its own is now waited for while it is read-only or a replica. Waiting for every former server that is read-only would have stopped
those who read from either of two replicas.

Test: `a_former_primarys_own_commits_wait_until_it_takes_writes_on_mysql`.
