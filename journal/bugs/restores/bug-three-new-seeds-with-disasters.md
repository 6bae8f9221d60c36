# Three new seeds with disasters fail

**Found by.** 12,600 new seeds of the simulation, at bdc393cc. A seed tells another story once the log's entries change, so run these at that commit.

| Seed | Flags, beside `--disasters` | What the judge says |
| --- | --- | --- |
| 88302000426 | `--several` | A checkpoint answered a write, and lacks a commit of the shard `s2`. |
| 88300001560 | `--tenants` | A tablet's rows of the first source went back from commit 1087 to 907. |
| 88305000308 | | The cluster has not recovered. |

**Open.** None has been traced, so the product or the judge may be wrong. The first two would be wrong answers. There are no tests.
