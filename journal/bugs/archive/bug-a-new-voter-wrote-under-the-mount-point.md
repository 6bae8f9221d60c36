# A new voter wrote an archive under the mount point

**Found by** a model, in a test of real processes. A voter came back on an empty disk, without the mount of its `file://` archive, and later led. It wrote a second archive under the mount point.
`erase` said Done, while two files on the share still had the user's id.

A leader refused an empty folder only if it had itself seen the archive written, which a voter without the mount never does.

| Option | Verdict |
| --- | --- |
| Have an operator begin each folder | It breaks the set-up of 0.4.0. |
| Note it in the source's record | MySQL may keep none. |
| Note it in the log | It takes a new kind of entry, which 0.4.0 cannot read. |
| **Voters tell each other** | Chosen. It is one more field of a node's report, which older nodes ignore. |

A voter whose folder is empty asks its peers, and keeps their answer on disk. So the knowledge outlasts the replacement of every voter. A leader asks once more before it begins a folder.
Nodes of 0.4.0 tell nothing.

Test: `new_voters_that_lack_the_mount_write_nothing_under_it`.
