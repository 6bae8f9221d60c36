# Work set aside after 0.4.0

Work that followed the release never landed. Its fixes were taken over: uploads over slow links, downloads that changed objects, a pause that passed for a full link, the scratch files of open transactions,
replays on MySQL and MongoDB, and cold starts beside a hung archive or another cluster's record. The rest was left out, to keep 0.4.1 to correctness.

| Left out | What it did | Known then |
| --- | --- | --- |
| Shorter laps for live updates | 80 ms for 150 | It may hurt at capacity: 500,000 tablets on 34 nodes had a wave p99 of 1.8 to 2.9 s, and 1.6 s in one run without it |
| One loop of live updates for each core | Replaced the shared gate | No gain in CPU |
| Deflate with AVX-512 | Compressed gzip downloads in about half the time | It has since [been built anew](../serving/deflate-with-vectors.md) |
| Background work yields a slow disk | `verify` and deploys delayed others under 1 s as a rule, where it had been 33 to 198 s | It caused two bugs of its own |
| Reading ahead in rounds, with larger filters | Fewer reads for a large commit | It also bounded the memory for wide records, which [has been done here another way](../../bugs/ingest/bug-one-statement-outgrew-the-leader.md) |
| Repairs by fingerprint, and fewer merges in a first copy | Quicker copies | The second ran a node out of files |
| Serving before a restore has caught up | A lease bounded what the lost cluster had read | It served rows whose revocation was in the backlog |
| The server on a simulated kernel | Seeded tests of serving | A second reader rejected its limits on waits |
| Patches to revocations in holds | Passed more of them through | That design is withdrawn |

The cache of busy records also gave back less memory than it counted, and took more. Those faults were of the rewritten cache, which changed its size. The one here does not.
