# With several sources, a leader that alone cannot reach a source keeps the lead for good, and sync stops

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Open.** No fix has been tried, and no test here shows it yet.

- **Promise:** N4 (docs/replication.md, "What happens when": "The leader cannot reach the source … The leader hands over to a voter that does not have the problem"), O14 (docs/monitoring.md: "One mistyped source does not stop the cluster"), N1. No limit for several sources is listed. It is lost availability with no end; no wrong row.
- **Steps:** three voters, a Postgres directory and two Postgres shards with the manual's `tenants`. Ann's tenant is on `s1`. Cut only the leader's connections to one source, and leave its peers' links alone (the script runs each node under its own group id in a private network, and adds `nft … meta skgid G tcp dport PORT reject with tcp reset`). Commit on `s1`.
- **Seen:** after 45 s the same node leads, and Ann lacks the commit, although both followers can reach every source. That is so if the lost source is her shard (`shard`), and also if it is the directory, the first source (`directory`); then no shard's rows flow at all. 2 of 2 runs each, and 2 more with another shard down.
- **Control:** one database and the same cut. The lead moves in about 2 s and the commit arrives.
- **Takes:** an ordinary one-sided network fault, such as a firewall rule, a zone's route or a stale DNS entry on one node.
- **Cause (read):** `Trial::suggested_by` (crates/bucketsync/src/node/leader/fitness.rs) tries `ReachSource` only when the cluster's `phase` is `Connecting` or `Stopped`. `Waits::show` (ingest/core/src/pipeline/waits.rs) sets it to `Streaming` for as long as any source has a session. And `sources::is_reachable` tries only the first source. The handover for odd settings (admin/agreement.rs) has the same gate on `Phase::Stopped`.
- **Passes if:** the trial goes by each source's own phase, and the leader hands over to a voter that reaches more sources.
