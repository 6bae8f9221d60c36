# A new `publication` or `slot_name_prefix` for any source but the first is never taken up

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Open.** No fix has been tried, and no test here shows it yet.

- **Promise:** N22 (docs/failover.md, "Change the slot prefix or the publication": "Once most voters have the setting, the leader takes it up and compares the tables") with H9. Plain use, no fault. Delay with no end; no wrong row.
- **Steps:** three voters, a Postgres directory and two Postgres shards, the manual's first query. `CREATE PUBLICATION other FOR ALL TABLES` on `s1`. Put `publication: other` (or `slot_name_prefix: other_`) on `s1`'s connection in every voter's service.yaml, and restart them one at a time. Commit on `s1`.
- **Seen:** 30 s later the shard is still not read. `status` says "Correct its service.yaml, or give most voters the same", which all three have already. Both variants.
- **Control:** the same change to the first source is taken up at once.
- **Cause (read):** crates/bucketsync/src/admin/agreement.rs sends `ConfirmSettings` only while the cluster's phase is `Stopped`. With several sources it is `Streaming` as long as any source has a session (the same gate as in leader-cut-off-from-a-source-keeps-the-lead). By reading, `adopt --source s1` ends the wait, but no message names it.
- **Passes if:** the check goes by each source's own phase and settings.
