# A start waits for a lost shard if the directory has restarted too

**Found by** a tester of 0.5.0. **Open,** and the case that showed it has no safe fix.

## How it showed

The shard `s2` was down. The node and the directory's Postgres were restarted, and nobody was served until `s2` came back. The manual had promised otherwise, and now names the case.

## Cause

A start may go on without a source that its log has as away, because a later log would have announced that source's return by a marker in the directory. Once the directory has
restarted, the lack of that marker proves nothing.

## Why the wait has to stay

Both of these histories begin with `s2` down, and with the node and the directory stopped.

| A restart | A restore |
| --- | --- |
| | Images are taken of the node and of the directory, and both start. |
| | `s2` comes back with a new commit, and a tablet gets it. `s1` is cut off from the node meanwhile. |
| | `s2` goes down again, and both images are put back. |
| The node and the directory start. | The node and the directory start. |

The node's disk, the directory and `s1` have the same bytes in both, and `s2` does not answer. To serve is right in the first. In the second it gives a connection less than a tablet has already seen, which breaks `saved`, and brings back any row that the
commit had taken away.

| Design | Why not |
| --- | --- |
| Trust a clean stop, the slot or the record | The images were taken after a clean stop, and have the slot and the record. |
| Let `s1` be the witness, since it has not restarted | It is cut off in the second history. To rule that out, `s2` could not be read again while `s1` is down, and one shard's outage would stop another's rows. A power cut that takes `s1` too would still leave the wait. |
| Let the archive be the witness | The same: `s2` could not be read again while the archive is away. The case has no archive either. |
| Turn away only the tablets whose bookmark is of a lost branch | A new tablet, or one that was offline, has no such bookmark, and `saved` covers its connection too. |
| Serve, and hold the readers of `s2` | Safe, but the case has no `tenants`, so any bucket of the table can have rows of `s2`, and its tablet would be held. |

The last design would free the users of other shards where `tenants` is set, and those who read no sharded table. It was not built. Its hold would also have to keep the start's new floor of write checkpoints from anyone who may have written to `s2`.

## Cost

The wait stays. `sources remove` ends it, and voters that keep running while the directory restarts never meet it.

## Tests

`known_issue_a_restart_of_the_directory_makes_a_start_wait_for_a_shard_that_was_down` is the first history. `images_of_the_directory_and_the_node_take_back_no_commit_of_a_shard_that_is_down` is the second, with `s1` left connected.
