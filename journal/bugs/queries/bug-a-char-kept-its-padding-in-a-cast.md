# `char(n)::text` kept its padding, so `NOT LIKE` gave the rows that it excludes

**Found by** a tester of 0.5.0.

**Cause.** The table had a row of its own for that cast, which kept the column's type and text. Postgres drops the padding.

**Fix.** That row is deleted, so the cast reads its operand as every function of text does.

**Cost.** A selected `code::text` loses its trailing spaces on tablets, and so does an id that is made so.

**Test.** `a_char_that_is_cast_to_text_loses_its_padding`. It failed before.
