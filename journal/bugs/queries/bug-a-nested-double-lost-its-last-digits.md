# On MongoDB, a nested double lost its last digits

A tester of 0.5.0 found it. A denial by `target ->> 'author'` missed the double 1234567890123456768, which the same field at the top level matched.

**Cause.** Within a subdocument a double was written in its shortest form, 1234567890123456800, and read back as that integer.

**Fix.** Conditions get every digit of a whole double from 2⁵³ to 2⁶⁴, at any depth. Tablets get what they did. A larger double still stands for its
shortest text, as a constant or a claim of that size does.

**Test.** `a_large_whole_double_has_all_of_its_digits_on_mongodb`.
