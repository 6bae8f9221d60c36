# `erase` left an id in a bucket's name

**Found by** a model, in a test of erasures. The manual admitted it of buckets' parameters, but a join makes a parent's id one without the operator's choosing.

**How it showed.** A parent and its children were deleted. `erase --id` said that no node held that id, and it could be read in the store.

**Cause.** An emptied bucket keeps a record for its checksum, and each record has its bucket's name.

| Option | Verdict |
| --- | --- |
| Drop the record | The checksum of a published checkpoint would change, on each node at another time. |
| Store every name as a hash | Rows are packed against their bucket's name, and merges find its readers by it. |
| Fail `erase` while such a name is there | Nothing would ever end that. |
| **Store only an emptied bucket under a hash** | Chosen. If it is used again, reads and merges take both names for one. |

I first meant to look for the hash only when the name finds no whole record. But a bucket that moves back to an earlier group can meet its own stale record there, so each run is
asked for both names, newest first.

Every emptied bucket loses its name and its REMOVEs, whatever `--id` says. A tablet that lacks those gets a CLEAR, and has nothing to download.

**Cost.** The store goes to format 5 with its first such record, and only if every node can read that. From then on, finding a bucket on disk takes one SHA-256 and a second probe of each filter.
Every merge looks at each name once more.

**What is left.** A guess can be checked against the hash, as it always could against the bucket's key. The rest of [the manual's list](../../../docs/erasure.md#what-it-does-not-remove) stays too:

| What | Why |
| --- | --- |
| The ids in write checkpoints and revocations | Without them, a number would go back, or a stolen tablet be let in. |
| Fragments of text | Only those that a remaining row uses. |
| Log lines | They have left the node. |
| A replica that no surviving disk has heard of | Nothing can name it. |

**Tests.** `the_id_of_a_parent_leaves_the_name_of_its_bucket_which_can_be_used_again` and `buckets_whose_names_are_erased_keep_their_heads_through_refills_moves_and_kills`.
