# Of two queries' totals with one id, the app showed either

**Found by** a tester of 0.5.0. Everyone got each shop's count, and a later query gave a boss the sum too. Half of the boss's rows had no sum.

**Cause.** A client shows the copy that was put last. Ingest ordered the copies within one record, but each query's totals have a record of their own.

**Fix.** The row index lists each row of totals that has a rival, under its definition and its id. A put has the later queries' groups settled again, and a row whose op is older than an earlier query's is put again. A deploy that adds or reorders such queries copies their table, which settles each group. Since the backlog is stored, a new leader finishes the job.

That needs an id to name one row of each query. `'me' AS id … WHERE owner = auth.user_id()` names one for each user, so two such queries under one alias are refused, with the advice to put `owner` in the id.

**Cost.** One more op for each later query when an earlier one's totals change, and a key in the row index for each such row. Totals with no rival cost one more read when their group ends.

**Test.** `totals::the_last_querys_totals_stay_on_top_through_changes_and_deploys`.
