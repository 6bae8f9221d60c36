# A cold start left out the best disk

**Found by** the simulation, and by a model in a test of `voters recover`. The first half was a known issue.

**How it showed.** An emptied or restored voter and a laggard started without the voter that had the last checkpoints. Seed 501001621 of `--disasters` is of this
kind: one voter of five had given up its machine, two sound ones were down, and the coordinator acted on a survey from before its 2 s wait for a hung archive,
although they had returned meanwhile. The judge was right. `voters recover` also passed over a running learner that held more.

**Cause.** Any voter that answered counted towards the majority, and only voters were compared.

**Fix.** [Starting only on evidence](../../decisions/restores/starting-only-on-evidence.md), which has the options.

**Tests.** `a_majority_with_an_emptied_or_restored_disk_waits_for_the_absent_voter_or_an_operator`, `a_recovery_names_a_learner_that_holds_more` and
`restored_voters_go_on_from_a_learner_that_holds_more`. The random runs no longer excuse the loss of a marked entry that a sound voter holds.
