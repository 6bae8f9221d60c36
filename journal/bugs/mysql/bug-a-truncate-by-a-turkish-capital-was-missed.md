# With folded names, `TRUNCATE İşler` left the table's rows on tablets

**Found by** a tester of 0.5.0.

**Cause.** A statement is logged as it was typed. We folded its names by Rust's rules for text, which give two letters for `İ` and another letter for a `Σ` that ends a word. MySQL maps each letter to one.

**Fix.** `catalog::folded` maps letter by letter, for tables, databases, columns and indexes. It also folds capitals that are newer than the server's table. If two known names then fold alike, the one nearer to what was typed is taken.

**Test.** `a_statement_finds_its_table_under_any_capital_that_the_server_folds_on_mysql` has the server fold every capital of the basic plane. It failed before.
