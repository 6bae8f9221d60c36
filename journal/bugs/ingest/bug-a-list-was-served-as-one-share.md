# A list of things was served as if it were one share

## How it showed

Random chains were compared with Postgres, with 400 rows a table and a fifth of all references to one key. Every tablet's rows were right, but `verify`
failed for good in 3 of 21 runs, and named rows of lookups. With 180 rows a table it had failed in none of 32.

## Cause

A share is served either by a bucket of its own or by copies, and keeps to that way. The mark that says so was kept for each holder. That suits an array
of users, but an array of children has one holder for all its elements.

- Once one child had too many rows to copy, its mark made every other element direct at the row's next placing. `verify` places a row anew, and so saw a difference. Tablets
  would have downloaded those rows again.
- A whole list counted as one of a user's first 64 shares. Twenty lists gave a tablet 711 buckets, and 64 lists of 200 would have passed its limit.
- A timed share has two drafts for each element, and its reverse has one. With 126 to 250 elements only one side thought them too many to copy.
- A NULL beside one user was taken for that user's share, and no mark kept it as it was. This showed only once the random test of arrays went on writing throughout
  its `verify`. It had stopped after 100 writes, because a leader that cannot keep up leaves `verify` almost no time. It now waits for the tablet after every 20.

## Options

| Option | Fault |
| --- | --- |
| Keep copied elements copied, and change nothing else | It ends the false difference, but not the buckets |
| Count a list's length towards the 64 | A list that grows later stays direct |
| **Mark each element of a list by itself, and never take it for one of the first** | Chosen. It needs no new kind of mark. A list that grows from one element to two sends that one again. |

## Tests

In `joins`: `a_users_first_shares_take_no_bucket_for_each_row_that_they_list`, `a_listed_parent_with_too_many_rows_leaves_the_rest_of_its_list_as_it_is`,
`a_timed_parent_with_many_users_is_verified_after_they_have_gained_other_shares` and `a_null_among_a_parents_users_is_no_share`.
