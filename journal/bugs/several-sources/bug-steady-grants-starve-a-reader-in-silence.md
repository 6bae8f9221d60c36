# Six new projects a second and a shard that is 0.5 s late starve a tablet, and `status` says Healthy (regression)

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Open.** No fix has been tried, and no test here shows it yet.

**Promise.** B2; issue 79's rules 1 and 2 (every long wait is in `status`, and steady activity starves nothing). The manual admits a wait for *one key* that gains a row during every wait, and the journal puts that at tens of rows a second.
In `spread` no key does so: each gains a row every 5 s.

**Steps.** The query is `tasks WHERE project IN (SELECT id FROM directory.projects WHERE org IN (my orgs))`. The directory inserts six projects a second, in Bob's one organisation or spread over his 30. `s2`, which has none of his rows, is 0.5 s late. `s1` updates his task.

**Seen.** Bob gets no checkpoint for as long as the inserts last (22 s in the test, 3 of 3 runs). `status` says Healthy, with no problem. The rate that it takes falls as any shard's lag grows.

**Cause (read).** When the sealed set is freed, the next already touches one of his lookups, so no checkpoint is free for him. The wait's age in `status` is that of the oldest set, which is never over a second.

**Control.** With no lag it passes. **0.5.0** gave 126 checkpoints for 131 inserts under one key, where main gave 0.
