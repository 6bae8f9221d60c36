# A reload sent all of a table's timed or ranked rows again

**Found by** a tester of 0.5.0. One transaction deleted 2,000 rows and inserted them again, with ten changed. Under a time window or a limit, tablets were sent all.

**Cause.** A delete waited for the end of its transaction only if the row's record had no marks, and a due time and a place in a group are marks.

**Fix.** Only a row in a join is removed at once. The clock or a group may place a waiting row again, so its record is read afresh when it goes.

**Test.** `reloads::a_reload_of_timed_ranked_or_counted_rows…`.
