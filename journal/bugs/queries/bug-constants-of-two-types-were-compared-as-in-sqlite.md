# A constant number and constant text were compared as in SQLite

- **Found by** the random comparison on MySQL, in `n > 1 NOT BETWEEN 'LOW' AND flag`.
- **Cause.** The compiler works constants out before the source is known, and SQLite puts every number below any text. Postgres and MySQL convert the text.
- **Fix.** Such a comparison is noted, and refused on those two.
- **A relative,** in `serial * 1.0::float8`: the folded constant passed for an exact number. **Open.** A refusal was tried and undone, since it held `bytes / 1024::float`, which is usual and right. The constant should keep its type instead.
- **Test.** `known_issue_a_constant_that_is_cast_to_a_real…` for the relative. Seed 3 of the random comparison on MySQL.
