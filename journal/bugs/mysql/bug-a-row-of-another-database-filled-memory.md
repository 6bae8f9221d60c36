# A row of another MySQL database filled the leader's memory

Found by a model, in the test of the connectors. Another app renamed a file whose row had a blob of 400 MB. Each leader in turn
read that event of 800 MB and was killed at its budget, 10 to 13 times in 30 s.

The binlog is the whole server's. The wire gathered all of a packet's frames before anything looked at its table.

The binlog is now read frame by frame. The first frame names the table, and if that is ignored the rest only pass through the
checksum. A compressed transaction is inflated as its frames arrive, and its long events are skipped in the same way. So are the
rows of an XA transaction that is too large to keep. In the same test, no node now passes 30 MB.

Spooling long packets to a file would have been less code. It was not built, since it puts other apps' data on our disks.

A row of a synced table, or of one that cascades to it, is still held whole.

Test: `a_long_row_takes_memory_only_if_its_table_is_synced_on_mysql`.
