# Ties at a limit went by the table's order of a key's columns

- **Found by** a tester of 0.5.0.
- **How it showed.** With `PRIMARY KEY (channel, seq)` and `seq` listed first, `ORDER BY day LIMIT 1` broke its tie by `seq`.
- **Cause.** Postgres's description had the key in the table's order, which ids and the row index rely on.
- **Fix.** The description also has the index's order, and only ties use that.
- **Cost.** Such a table's ties change at the upgrade's comparison.
- **Test.** The random comparison, whose every other seed has a key of two columns in the other order.
