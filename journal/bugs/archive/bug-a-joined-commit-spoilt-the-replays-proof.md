# One commit to a joined table made every tablet download everything after a restore

Thirteen kinds of write were each put in the stretch that the archive lacked. Two cost a bystander all of its 420 rows: a transaction that moves a parent and then
edits its children, and one that moves it and moves it back. No row was wrong.

Children follow their parent at the commit. A cold start that might have lost entries placed them after every change instead, so as to supersede whatever the lost
log had. That is more ops than the first time, so [the sum](../../decisions/archive/an-archive-in-object-storage.md) differed, and stayed different. It took such a commit before the first
marker that showed the loss, since placing is as usual from there.

Now a replay that is being compared places rows as usual. If a change comes while some are waiting, it takes a loss for granted, which asks no superseding of it.

| Passed over | Why |
| --- | --- |
| Always place after every change, beside an archive | A transaction that adds many members to a share would rewrite its rows for each. |
| Place as usual, and assume nothing | A cut download with no bookmark could miss a row that only the lost log had superseded. |

The test is `a_lost_commit_that_changes_a_parent_and_its_children_costs_only_their_buckets`.
