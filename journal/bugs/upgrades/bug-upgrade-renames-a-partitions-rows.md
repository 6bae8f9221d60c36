# The upgrade silently renames the rows of a partition whose columns are in another order

**Found by** a tester of the fixes that followed 0.5.0, whose report follows.

**Fix.** A partition or a shard keeps its own order of columns unless another order could spell the same id (`IdRule::may_clash`). The source's record lists such partitions, so empty disks keep their ids too. Where the orders can clash, as with two integers, the rows still get new ids, and the leader logs a warning.

**Tests.** `upgraded_rows::partitions_keep_the_ids_of_release_0_5_0…` and `rows_that_shared_an_id…`, on the real program of 0.5.0.

**Promise.** Issue 75: "Tablets of 0.5.0 keep their ids … where those are right, since queued uploads name them." The decision a-deploy-fixes-how-ids-are-made says of a table of 0.5.0 "So its ids stay". Regression of 20a6f1a4.

**Steps.** `r (org text, n int, v, PRIMARY KEY (org, n)) PARTITION BY LIST (org)`; one partition was attached with its columns as `(n, org, v)`. Serve `SELECT * FROM r` on 0.5.0, and upgrade.

**Seen.** The ids `[1,"b"]`, `[2,"b"]`, which could clash with nothing, become `["b",1]`, `["b",2]`. `status` has no problem and no warning.
With two integers (three nodes, node by node), the id `[1,2]` named the row (org 2, n 1) before the upgrade and names (org 1, n 2) after it. There 0.5.0 had a real clash, so a change is needed, but a queued write for that id would now name another tenant's row, and nothing warns.

**Cause** (read). `IdReview::agree` in schema/ids/mod.rs picks one rule when the partitions' pins differ ("Release 0.5.0 went by each partition's own order"), and `finish` repairs the others. It is deliberate, but is applied where the key's types rule out a clash, and is not announced. A line in the changelog and a warning may be enough.

**Control.** With the same order of columns, the ids stay. **0.5.0** keeps the ids (and has the clash, with like types).
