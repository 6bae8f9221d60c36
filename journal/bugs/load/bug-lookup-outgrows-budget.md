# A shared lookup was bounded by its number of results, and not their size

**Found by** an independent stress test, by a model.

**How it showed.** Under a budget of 512 MB, one request for a lookup with 6,000 results of 160 kB took the node to 1,050 MB before it was refused.
And 1,500 edits of one 700 kB row took it to 1,105 MB, while its meter said 1 MB.

**Cause.** Reading stopped at 10,001 results, and the limit on text was applied afterwards. The list of recent changes kept 4,096 results with
their text, which was no longer counted once a result had gone.

**Fix.** Reading stops as soon as `Limits::refuses_lookup` holds. That test is written beside the rule that refuses, because a lookup that was cut
short and then *accepted* would silently grant too little. The text of gone results is counted, and kept only up to 1 MiB.

**Cost.** A reader that is more than 1 MiB of changes behind reads the lookup again. A request may still read 64 MB before it is refused, and each
catch-up thread can do so at once.

**Tests.** `a_lookup_with_too_much_text_is_refused_without_being_read_whole`, `the_old_values_of_a_large_row_are_counted_and_let_go`.
