# A wait for the source passed for an election

- **Found by** a model, in a record of clients' requests under faults.
- **Showed:** Postgres was stopped, and two of three voters restarted. The third and a read replica stayed ready for 21 s and answered nobody, even with `serve_stale_seconds`.
- **Cause:** A node keeps its readers for up to 20 s while a majority answers and has no leader. These voters needed a cold start, and so the source.
- **Fix:** A voter that is outside Raft and cannot read the record says so, and is not counted towards an election. Counting no voter that is outside Raft would drop every tablet at each quick cold start. Read replicas do not read the record themselves.
- **Test:** `a_wait_for_the_witness_does_not_pass_for_an_election`.

A source that drops packets takes 10 s to count as away.
