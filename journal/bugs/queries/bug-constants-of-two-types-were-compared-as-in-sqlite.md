# A constant number and constant text were compared as in SQLite

- **Found by** the random comparison on MySQL, in `n > 1 NOT BETWEEN 'LOW' AND flag`.
- **Cause.** The compiler works constants out before the source is known, and SQLite puts every number below any text. Postgres and MySQL convert the text.
- **Fix.** Such a comparison is noted, and refused on those two.
- **A relative** is [a constant that is cast to a real](bug-a-constant-lost-its-type-of-real.md).
- **Test.** Seed 3 of the random comparison on MySQL.
