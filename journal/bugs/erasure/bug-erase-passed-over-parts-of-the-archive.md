# `erase` passed over parts of the archive

**Found by** a model, in a test of erasures. Each time, `erase` said Done while the archive kept the row.

## A share that had lost its mount

The leader took the empty mount point for a new archive, and erased that. The share kept the row, and once it was back, nothing reached the copy under it.

| Option | Verdict |
| --- | --- |
| Tell a mount point by its device number | That changes with each mount, and a bind mount can have its parent's. |
| Go on writing, and fail only `erase` | The hidden copy would stay. |
| **A voter that has seen the archive written does not begin it again** | Chosen. A cold start already goes by that evidence. |

No other voter uploads an image to a folder in which no archive was begun, either.

**Cost.** A folder that was emptied on purpose needs `archive reset --yes`, which `status` says. Each object costs one more `stat`.

**What is left.** An object that is being written just as the share goes can land under the mount point. So can a whole archive, if a new voter leads without ever having had the
share. A read-only mount point prevents both.

**Test.** `an_erasure_fails_while_the_share_is_unmounted_and_leaves_nothing_under_the_mount_point`.

## An order from a node of 0.3

The node that gets the command runs it, and 0.3 knows of no archive. Through a voter or a replica of 0.4.0, no earlier segment was left. Through a replica of 0.3, all 27 were.

An order now says that its sender will see to the archive. A node with an archive refuses any other while a member runs 0.3. Having the leader renew the archive unasked would
upload it twice for each order from 0.4.0.

**Test.** `an_erasure_through_an_earlier_node_does_not_pass_over_the_archive_during_an_upgrade`, with `RELEASE`.

## A bucket whose versioning is suspended

`erase` went by whether its last upload got a version. In such a bucket none does, but the objects from before keep theirs.

| Option | Verdict |
| --- | --- |
| Ask for the bucket's setting, or list its versions | Each takes a permission that the manual never asked for. |
| Delete the old versions | The same, and versioning is there so that a writer cannot destroy the backup. |
| **Write an empty object, delete it, and ask for it** | Chosen. The 404 shows a delete marker, whether versioning is on or suspended. |

So the versions are still the operator's to remove, and `erase` says so. Azure has no such sign, so there it always says so.

**Test.** `a_bucket_whose_versioning_is_suspended_may_keep_versions`.
