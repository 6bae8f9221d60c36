# A cold start waits only for the first source's hosts, so it follows a shard's old primary and takes published commits off tablets

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Open.** No fix has been tried, and no test here shows it yet.

- **Promise:** F4 (docs/failover.md: a cold start "serves nobody until every host in `uri` has answered, because the nodes' disks might be from before a failover") with H9 ("Each source fails over … as a single one does"). So also C4 `saved`, B1 and F1: a published commit, which the real primary still has, leaves the tablets with no `adopt`.
- **Steps:** a Postgres directory (first) and shards `s1`, `s2`; the manual's first query; one node. `s1` has a streaming standby, and its `uri` lists both hosts. Ann has row 1 with `n = 0`. Stop the node, copy its data directory, start it. Stop `s1`'s primary cleanly and promote the standby. `UPDATE t SET n = 1` there; Ann gets it. Now kill the node and stop the new primary (a site outage). Restore the node's directory (`old`) or delete it (`empty`). Start the old primary, as a rebooted machine would, and the node. The new primary is still down.
- **Seen:** the node becomes ready on the old primary, `status` has no problem, and Ann's tablet completes a checkpoint with `n = 0`. Both variants. Had the failover's commits revoked access, those users would get their rows again.
- **Controls:** if that database is the only source, or is listed first, the node serves nobody until the new primary answers, and Ann keeps `n = 1`.
- **Cause (read):** only `Witness::ensure_no_successor` (crates/ingest/witness/src/lib.rs) uses `SilentHosts::Await`, and the witness is built on `sources::open`, the first source (bucketsync/src/node/serve.rs). For the others, `approach` (ingest/postgres/src/connect.rs) calls `check_other_hosts`, which passes over a host that is down or silent. A directory that is not listed first has the same gap.
- **Passes if:** every source's connect awaits all of its hosts while `Known::is_cold_start`.
