# The records of ended streams filled a small node for good, and it reported health

**Found by** a tester of 0.5.0.

**How it showed.** After 33,000 visits with requests of 4 kB, a node of 256 MB held 240 with no tablet. It then refused two thirds of 2,000 tablets, while `status` and the metrics were clean.

**Cause.** The registry kept 32,768 records whatever their size, in no share of the budget. Admission also refused by the size of the process, which the overload controller did not look at.

**Fix.** The records have a share of 1/32 of the budget, in bytes, and the oldest go first. `SessionMemory::limit` is the one answer to how much sessions may take. Admission refuses above it,
and the node reports itself short of memory from 15/16 of it. We did not let a large process shed heavy users' streams: its size falls late, so they would lose all of them for a passing commit.

**Cost.** The sessions' part of 1,024 MB is 560, and was 592. A small node remembers fewer streams. The same node now holds 92 MB after those visits.

**Tests.** `the_records_of_ended_streams_keep_within_their_bytes` and `a_node_that_refuses_streams_for_the_size_of_its_process_reports_that`. Both failed before.
