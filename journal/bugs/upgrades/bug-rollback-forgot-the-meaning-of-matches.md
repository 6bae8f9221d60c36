# A config of 0.5.0 lost its meaning of `matches` at a rollback, or on empty disks

**Found by** a tester of the fixes that followed 0.5.0. On MongoDB, a string reference stopped matching its ObjectId, so rows left every tablet. On MySQL the same config would have gained rows by the collation.

**Cause.** The earlier meaning was known only from the fit of a catalog that was still active, pending or on standby.

**Fix.** The default of `matches` is now a revision of the language, as that of `nulls` is. So the history and the source's record have it, and a fit is again worked out from the plan and the tables alone. A text that an earlier release deployed keeps its default whenever it is deployed. After a loss of the disks, a changed text must name `matches` if that decides its rows.

**Test.** `strings_join_ids_after_an_upgrade_from_release_0_5_0…` now ends with a rollback and an empty disk.
