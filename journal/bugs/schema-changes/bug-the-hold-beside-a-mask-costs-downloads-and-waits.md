# The hold beside a mask costs a download, and holds some partitions

**Found by** a model that tested [the hold of a shard's new table](bug-a-shards-new-table-outran-a-lost-name.md). It is open, and has no test. Release 0.5.0 has neither cost. No wrong row was served.

| How it showed | Cause, from reading the code | Fix to try |
| --- | --- | --- |
| Two MySQL shards had dropped the masked column. One added a column while the other was paused for 4 s. A tablet got 20,001 puts for 20,000 unchanged rows, against 1 with no pause. | The unconfirmed table is repaired down to its keys, and then repaired back. | Put off the repair of a table while it is unconfirmed. |
| On Postgres, with another shard down, one commit dropped every partition and made the next. Its readers waited. | `Pin::goes_by_names` wants a relative that has been seen and still exists. | Have the pin remember the root. |
