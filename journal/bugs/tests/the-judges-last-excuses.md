# The judges' last excuses

Second readers, who were models, listed what the tests of holds still let pass.

| Excuse | Now |
| --- | --- |
| `random_migrations` accepted a hold, the followed rows or the last rows at any rename | Once a checkpoint shows that ingest has seen a name's owner, only that owner's rows are right, and no hold may remain. |
| It accepted rows without any column that had been added and then renamed | Only if no checkpoint lay between the two. The catalog then cannot tell `ADD v; RENAME v TO w` from `ADD w`, so no design could. |
| `random_holds` counted checkpoints after a hold towards its floor | Those in a hold, those after one and waits each need 20 a seed. Runs are twice as long. |
| Tests that spoil disks allowed a loss for the rest of the run | It lapses once the cluster has healed. Each passed ten runs. |
| The checker had no `*` on a table with no key | It has, on Postgres. |

These stay. Old checkpoints under `serve_stale_seconds` are that setting's promise. And the Raft harness's `write` accepts elections, since
[a busy machine rightly causes them](../../decisions/tests/tests-of-disasters-that-could-not-fail.md), and the simulation tests that a leader stays.
