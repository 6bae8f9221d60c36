# A number and its string split a group on MongoDB

**Found by** a tester. Of seven documents, four had the owner 7 and three the owner "7". A total by the owner was 4 or 3, and the user with `sub: 7` got the last rows of each type.

**Cause.** An id is text, so the two groups had one id. And a numeric `sub` was given two buckets, while a group is whole only within one.

**Fix.** For totals, an integer and the string that spells it are one group, as an ObjectId and its string already were. If nothing but the user's id leads to a grouped query's buckets, the string is also filed under the number,
and `sub: 7` gets only that bucket.

| Option | Fault |
| --- | --- |
| Give the string's group another id | An app whose ids are all strings could no longer join its totals. |
| Do so only while the other group exists | One stray document would take the totals from every user who is granted the string. |
| Have `sub: 7` read only the number | An app with string ids and a numeric `sub` would get its rows and no totals. |
| A third bucket for users who are granted an ObjectId and its string | It doubles every joined total, and a user's buckets would no longer be the sum of her grants. |

**Cost.** Such a query files a document twice if its user's id is a string of digits. The upgrade compares the collection.

A later tester found that 7.5 and "7.5" still had one id and two groups. A string now counts as any number that prints as it.
That tester also granted a user both 7 and "7", by a subquery and by a claim's array. That has the cause of the last option above, and stays open.

**Open.** Two groups still have one id if the row shows the value in another column, or if a join tells an ObjectId from its string and a user is granted both. The tablet then has one of the source's two rows.

**Tests.** `a_group_is_whole_if_its_key_is_stored_as_a_number_and_as_a_string…`, and `known_issue_two_groups_with_one_id…`.
