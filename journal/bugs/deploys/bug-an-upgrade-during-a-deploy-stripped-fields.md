# On MongoDB, an upgrade during a deploy took the fields from every row

**Found by** a model that tested [the limit on `*` for documents](bug-a-pending-deploy-leaked-a-new-field.md).

**How it showed.** Release 0.5.0 had a pending deploy that narrows `*`. After the upgrade, all 200 of a tablet's rows were `{id, _id}`, which neither config gives.

**Cause.** The limit was made of the names that had been met so far, and 0.5.0 has stored none. The copy that was to learn them then ran under that limit. A deploy during any
collection's first copy could freeze a partial list in the same way.

**Fix.** The list says whether a copy has met every document, and only a complete list becomes a limit. The end of that copy asks for a review, which sets the limit.

**What is left.** A field that is first written before that copy ends passes for an old one, as every field did in 0.5.0. A hold would not help, because the copy could still not tell the two apart,
and the readers would have to wait until the deploy is active.

**Tests.** `an_upgrade_during_a_deploy_takes_no_field_away_from_documents_of_release_0_5_0`, `known_issue_a_field_that_comes_before_the_first_copy_ends_passes_for_one_of_release_0_5_0`.
