# Touched sets

## The problem

All sources write to one log, and a stock client moves all of its buckets to one checkpoint. A checkpoint could be published only while no source was inside a commit. So a commit of a million rows in one shard stopped
every tablet until its end, and a shard that went down inside a commit stopped them for the whole outage.

## Who is served meanwhile

| Option | Against |
| --- | --- |
| Spool each commit to disk, and write it in one turn | The turn itself takes as long as the commit does |
| Hold the definitions that the commit writes | All shards write the same definitions |
| A checkpoint for each source | A stock client has one `last_op_id`, and never shows a later op at or below it |
| **Publish, and make only the readers of a bucket that the commit has written wait** | Every node keeps a set of names |

The wait is the one that holds already had, with a wider test of a name. So timed grants still end, and `/sync/snapshot` refuses in the same way.

## Who keeps the set

The leader could keep it, and send it with each checkpoint. But a new leader would not have it, and could publish nothing until the source came back. So each entry says which ranges of its ops belong to a commit
that is still open, and each store hashes those names. An entry lists *all* open sources, and not the changes, so that a new leader need not know what the last one said. If an entry continues a commit whose beginning the store was never told of, every
bucket counts as touched.

The set is saved in the root with each flush.

| Form | Size | Tablets of 40 buckets that wait for nothing |
| --- | --- | --- |
| Hashes of 64 bits, with no limit | 16 MB for 2 million buckets | None |
| A Bloom filter of fixed size | The same for a commit of ten buckets | All, once it is full |
| **Hashes of 32 bits, by definition, and at most 524,288** | About 5 bytes a name | Under 0.5% at the limit. Past it, all readers of the largest definition. |

These are worked out, and not measured. Readers share the set with the thread that adds to it, and are not given a copy for each checkpoint. They may so see names from later entries, which only makes them wait.

## Starving

A shard that commits back to back frees a bucket and touches it again within milliseconds, and a session aims only at the newest checkpoint.

| Option | Against |
| --- | --- |
| Publish nothing for a moment after a large commit | It delays everyone, and a busy node needs longer than any fixed moment |
| Serve every waiting tablet, new streams too, at the last whole checkpoint | A new stream may have seen a later one on another node, which breaks `saved` and `forward` |
| **Keep a view of the freeing checkpoint for 10 s, for sessions that last looked before it** | A few memtables stay alive that long |

Such a session is then like a slow one that had aimed there. **A trap:** the write checkpoint must be read only once the checkpoint has been chosen. It is never taken back, so a read at the newest would have been carried by the earlier one.

The end of a commit wakes only the sessions that wait, from a list. Waking all, as the end of a hold does, would cost a visit to every session for each large commit.

## The writer

A checkpoint with a part of a commit is published only once every open commit is 100 ms old, and only if another source has news. So ordinary commits never cause one, and no session tests a name.

An untouched bucket is right only if it was right when the commit began. That fails if a row then lacked a value that was still to be fetched: the commit could delete that row, which ends the wait with no op. It also
fails if rows move outside any transaction, and if a config is activated meanwhile. In those cases the entry says that everything is touched, and nothing is published until the commit ends, as with one source.

**A wrong guess.** The first run of the test with real processes showed half of a commit. Its script had run as three transactions.

## A shard's holds

A shard that is being repaired is kept open in the same way: [One shard's trouble](one-shards-trouble.md).
