# What the testers of the second pass found, and the tests that changed

Three testers had 50 minutes each on d2ea5cb0, and found 17 bugs. Six more then read the fixes for 15 to 25 minutes each, and found 30 more. All were models, and none had written the code. About half of
the second kind were caused by the fixes. The fixes of those finds had no tester of their own, except in the uploads package, whose second tester found five more.

So the lesson of the first pass held: a rule that guesses from signs, such as which migration is a dump, or from a catalog, such as which column a view shows, fails in both directions at its first reading by somebody else.

## Tests and judges

The testers of the fixes also read each old test that had changed. [A second model](changed-tests-read-by-a-second-model.md) later read those that they had not.

| Test | Verdict | Since |
| --- | --- | --- |
| `a_write_checkpoint_beyond_of_user…` | One commit had been split in two, which hid a bug | The old form is back, as a known issue |
| `tenancies::a_partition_that_takes…` | Looser without its `UPDATE` | Both forms are kept |
| `random_keys`, the layouts' site, and the cluster's harness | Slightly looser | Mended by their author, and not read again |
| The random comparison's `is_same` | It took 7 for `'07'` on every source | Only for `ZEROFILL` |
| [Three wider excuses of the simulation](bug-the-simulations-excuses-were-too-wide.md) | Within the brief. That for a leader's own dropped slot is wider than the guarantees, and the one for a restarted standby is a fourth widening. | Not narrowed. The three seeds no longer tell their stories, so none is kept as a test. |
| The four tests that the first pass had weakened | | Restored by the authors of the fixes |
| The upgrade of shards | New, and near the limit of ten minutes under load | It has 4,000 rows in place of 20,000 |
| `disk_is_shared_between_users…`, and the reason for a device's own effect | They had asserted the bugs | Only the second was read by a tester |

The simulation's digests were recorded again four times. Each time the cause was inferred from the change, and not isolated.
Most new tests of restores, queries and ids were not seen to fail on the old code. The testers' scripts for the same bugs were.

The first full run of the merged fixes failed three tests: [a race in one](bug-a-removed-voter-raced-its-kill.md), [a twice split vote](../cluster/bug-two-voters-split-the-vote-twice.md), and `a_move_costs_no_op_although…`.
That last test waits for a write checkpoint while a tenant's home is misspelt, under a query that gives every tenant's rows to everyone. Such a checkpoint could pass a write, and is now withheld. The test's query now
names its buckets by tenant, for which the checkpoint is still answered. Its steps and assertions are the same.
