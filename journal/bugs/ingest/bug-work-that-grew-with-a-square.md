# Work that grew with a square, or never ended

Found by a model, in an independent test of large rows and requests.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Each update of a parent with 250 members took 51 ms of the ordered stage | The search for a grant's twin parsed two arrays for each of 125,000 pairs | Each draft is parsed once, and pairs are compared as text |
| One user's request took every thread, even after she had gone | A tree spent no step, so three trees of 4,000 multiplied before an empty fourth | A tree spends a step. Trees that follow each other are all grown first, so she is served and not refused. |
| A user with 80 keys was refused for passing 10,000 buckets | Each key has up to 150 buckets for ends that are near | Those count only towards the 4 MB of a request |

Cancelling a request's work when its connection closes was not needed: a million steps take under a second.

For near ends, longer steps would end grants late, and a shorter horizon would send spares sooner in an outage. Either would also rename buckets. A tablet must still be able to list its positions, so
each bucket past the limit counts 64 bytes more. That leaves room for about 50,000, or 330 keys in each of which a row ends every 4 s.

## Tests

`a_parent_with_many_members_is_updated_without_parsing_each_pair`, `trees_do_not_multiply_for_a_user_whose_last_one_is_empty` and `near_ends_count_only_towards_the_bytes_of_a_request`.
