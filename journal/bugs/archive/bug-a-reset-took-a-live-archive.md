# A reset on staging replaced production's archive

`archive reset` was said to fail while another cluster is writing. Run on a second cluster of 9,000 rows, it succeeded both times that it was tried, and deleted
the first cluster's objects. `status` on staging suggests that very command.

The only guard was the fence: the reset lost if the owner wrote a segment while the image was going up. A small image takes less than the second between segments.

Now a leader that has no right to the head watches it for 10 s first, which is twice the longest gap between a live writer's segments. It uploads nothing
if the head moves. A reset of a cluster's own archive does not wait.

| Passed over | Why |
| --- | --- |
| Compare the head's time with our clock | It spares a standby region 10 s, during which it serves anyway, and a wrong clock would delete an archive. |
| A flag that takes a live archive | Stopping the old nodes, or taking away their credentials, does the same. |

The test is `a_second_cluster_on_the_prefix_is_refused_until_it_resets_it`.
