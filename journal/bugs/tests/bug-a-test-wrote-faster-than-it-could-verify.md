# A test wrote faster than a busy machine could ingest

**Seen.** The random test of groups failed with "no reply" on a machine whose load was 55 or more, on 60b637a8 too. The stream was 20 s behind its writer, and no row was wrong.

**Cause.** Its writer committed as fast as Postgres allowed, and a `verify` has to wait for the stream to pass its snapshot. So the test demanded that ingest be quicker than Postgres, whatever share of the cores each got. That is a target for a benchmark.

| Option | Against |
| --- | --- |
| A longer time limit | The backlog grows without end |
| A pause after each commit | Fewer changes on every machine, and no bound on a slower one |
| **At most 500 commits ahead of the last checkpoint** | Chosen. Where ingest keeps up, the writes are as before. Where it does not, there is always a backlog. |
