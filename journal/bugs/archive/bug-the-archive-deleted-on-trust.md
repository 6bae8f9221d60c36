# The archive deleted on trust

Models found these four in tests of the operator's tools. All lie in how the leader replaces an image.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A chunk that got 409 was missing from the only image | `object_store` reports 409 as it does 412, and we took both for "already there" | Such a chunk is read back, and sent again if that fails |
| `erase` said Done after a listing that was an error page | The library reads that as an empty list | `collect` works from listings that must show all that the head needs |
| A new leader never mended an image with no list | `collect` failed before the audit could run | Damage that either finds makes an image due |
| `erase` left the chunks of a lost log | Sequence numbers began again at 0, and later generations were spared for rivals | Only generations up to the next sequence number are spared |

For the last, we weighed numbering on from the highest generation. That would not mend archives that have already begun again. The chosen rule has one gap: a writer that sleeps between its listing and its
delete, until the log reaches that very generation and uploads the same bytes, would delete a live chunk. The audit would replace it within a minute.

Deleting a chunk that reads back wrong was rejected, since a rival may just have stored and named it.

**Tests.** `a_chunk_that_is_turned_away_with_a_conflict_is_sent_again`, `chunks_of_a_lost_log_are_deleted_but_only_beside_a_whole_image` and `a_new_leader_replaces_an_image_whose_list_is_missing`
