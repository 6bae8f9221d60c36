# Restored or empty disks forget that a shard was added or removed: tablets lose its rows, or get a removed source's back

**Found by** a tester of 0.5.0, whose report follows. The ids are those of [that release's promises](../reviews/promises-of-0-5-0.md).

**Open.** No fix has been tried, and no test here shows it yet.

- **Promise:** N13 (docs/failover.md: "It is safe to restore data directories from a backup, or to start them all empty"; docs/guarantees.md: "No disaster loses a row that the source has"), C4 `saved`, and H8 (docs/several-sources.md: "A source that is only taken out of `service.yaml` counts as down, and keeps its rows"; a removed source's "id can never be used again"). The two sibling cases are guarded: a lost deploy (N14), and disks plus `service.yaml` that go back to before a change of prefix (N22), serve nobody.
- **Steps (`old`, `empty`):** three Postgres: `directory` (members: ann in org 1), `s1` (t row 1), `s2` (t row 2); the manual's first query. Start one node with `directory` and `s1`. Stop it, copy its data directory, start it. Add `s2` to service.yaml and restart; Ann's tablet gets rows 1 and 2. Kill the node. Put back the copy (or empty the directory) and the service.yaml of that time, as the restore of a machine image does. Start it. The sources are never restored.
- **Seen:** the node becomes ready, `status` has no problem, and Ann's tablet completes a checkpoint without row 2, which `s2` still has. Nothing ever names `s2`.
- **Steps (`removed`):** start with all three, back up the data directory, `sources remove s2 --yes` (row 2 leaves), kill the node before service.yaml is edited (or restore that too), restore the directory, start. **Seen:** `s2` is read again and row 2 is back on the tablet, with no problem in `status`.
- **Controls:** with the same disk and the old file, or the old disk and the new file, Ann keeps row 2.
- **Cause (read):** the list of sources and `removed_sources` live only in the log (state/roster.rs). The first source's record (identity/reservations.rs) has the config's mark and the voters, but no sources, so a cold start cannot see that its log and service.yaml lack one. Related to, but not the same as, identity/restore-reads-grants-from-the-old-database: here no deploy is involved, so a layout in `ConfigMark` would not help.
- **Passes if:** the record lists the sources that have been read and removed, and a start that lacks one waits and names it.
