# Revocations swelled every write of the record

**Found by** a model, in the test of access.

**How it showed.** With 7,354 revocations the record was 1.3 MB, and the WAL of 15 s of write checkpoints rose from 34 kB to 6 MB, in one run.

**Cause.** The ceiling of write checkpoints is raised every 2.5 s while they are asked for, and each update wrote the whole record.

**Options.** A second object for the revocations is a new format on three sources, which release 0.4 would not find in an upgrade.

**Fix.** Postgres compares each 2 kB page with its new contents, and writes those that differ: 2 of 626 in the test. On every source, a record of over 64 kB
reserves 100 µs of numbers more for each byte, so one of 1.3 MB is written about once a minute. A cold start may then put the numbers up to 200 s ahead of the clock,
which matters only if the record is lost within that time.

**Test.** `a_small_change_to_a_large_record_writes_only_its_pages`.
