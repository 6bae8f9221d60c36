# A join in parentheses ended the node

A tester of 0.5.0 found it. `FROM (orders JOIN items ON …)` beside `LIMIT` made the compiler panic, so a dry run ended a voter. Beside `GROUP BY` it
was deployed, and counted 1 for 3. `ORDER BY (n)` sorted by the column where Postgres takes the alias.

**Cause.** The checks of a grouping looked at the outermost syntax only. The node's panic hook ends the process for a panic on any thread, although
the compiler changes nothing.

**Fix.** Both forms are refused, the second only where the parentheses hide a selected value. To read them anew would have changed the fingerprints of
stored configs. A panic while a config is compiled or reviewed now becomes an error of that config, and the hook lets it unwind.

**Test.** `parentheses_hide_no_join_and_no_selected_value_from_a_grouping`, `a_panic_refuses_the_config` and
`a_panic_in_the_compiler_leaves_the_process_running`.
