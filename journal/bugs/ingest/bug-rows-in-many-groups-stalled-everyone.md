# Rows in many ranked groups stalled every tablet

**Found by** a tester of 0.5.0.

**How it showed.** One commit added 50 notices with 1,000 readers each, under `ORDER BY at DESC LIMIT 50`. No tablet got a commit for over 40 s.

**Cause.** Groups were settled one at a time. Each row that was shown or hidden in one group was placed again for all 1,000.

**Fix.** When a row's turn comes in one group, it also takes the role that it will end with in each other group that is being settled. That role is found by counting the members between the row and the
group's limit, up to 256. Asking only whether the row is each group's very next turn would have failed where rows have different readers.

**Not done.** If one row pushes a different row out of each of its groups, and each of those is in 1,000 groups too, each is still placed whole. A record lists all its groups, so that takes another format.

**Cost.** A turn reads each of the row's other groups that is being settled.

**Test.** `a_commit_places_a_row_about_once_for_all_its_ranked_groups`.
