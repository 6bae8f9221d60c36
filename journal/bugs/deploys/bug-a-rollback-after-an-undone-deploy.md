# A rollback after an undone deploy went too far

**Found by** a model, in the test of the operator's commands.

**How it showed.** Config 1 was wide and 2 narrow. 3, with a misspelt column, was deployed while Postgres was away, and the
leader later undid it. A `rollback` meant for 3 went back to 1, and served private rows.

**Cause.** The history leaves out an undone deploy, so 2 looked like the last.

**Options.** Succeeding without a change would mislead an operator who knew of the undoing and meant 2. Only the operator
knows which was meant.

**Fix.** The history tells that the last deploy was undone. A plain `rollback` then changes nothing and asks for a version.

**Test.** `the_history_tells_that_the_last_deploy_was_undone_until_the_next`.
