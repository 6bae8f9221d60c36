# A second look at a lookup was counted although it was not made

- **Found by** a tester of the fixes that followed 0.5.0.
- **How it showed.** A user whose id is digits joined a project, with a stream open. A debug build exited on an overflow. A release build worked all of that tablet's buckets out again, so its rows stayed right.
- **Cause.** When only one lookup's new rows are followed, that definition's other keys are not looked up. Each was still counted as a second look, and that count is taken from the number of lookups.
- **Fix.** Only a lookup that is made counts.
- **Test.** `user_ids::a_lookups_new_rows_are_followed_for_a_user_with_two_spellings`.
