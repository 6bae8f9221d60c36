# A config of 0.5.0 on empty disks, beside a MySQL that keeps no record

## The problem

A config that 0.5.0 deployed matches text by its bytes, and a new one follows MySQL's collation. The log, the archive and the source's record each say which kind a config is. With `record: optional`, no table and no archive,
a loss of every disk leaves none of those. The config then follows the collation, and `ann` gains the rows of `Ann`.

## Why no evidence exists

The nodes have an empty directory, the config's text, and a source to which nothing was ever written. A new cluster that is started with the same text has exactly those three. Returning tablets show that there was an earlier cluster,
but not its release, and a new tablet can come first. So whatever the nodes do in one case, they do in the other.

| Option for both cases | Against |
| --- | --- |
| Go by bytes | A new cluster lacks rows, and a denial by `Ann` misses `ann`, which is a leak too. |
| Refuse a config that depends on `matches` and does not set it | Nearly every config compares a user's id with a text column, so nearly no first start with `record: optional` would work. Nor would a recovery, in the middle of a disaster. |
| Write the meaning into the operator's file | The file may be read-only, and is lost with the disk. |
| **Follow the collation** | An upgraded config can gain rows, though only those that MySQL itself gives for its queries. |

From the upgrade on, `status` names each such query and asks for a deploy that sets `matches`. After that deploy the text has the meaning.

**Test.** `known_issue_with_no_record_an_empty_disk_forgets_the_matches_of_release_0_5_0`.
