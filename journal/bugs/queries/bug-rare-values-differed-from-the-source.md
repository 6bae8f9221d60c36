# Eight rare values differed from the source

**Found by** testers of 0.5.0, and by reading. Each was a fact that the source has and the table of types lacked.

| Form | What differed | Fix |
| --- | --- | --- |
| NaN in text or in a group's id | Tablets got its stand-in, since only the cast knew it | Every function of text reads `NaN` |
| The text of the `YEAR` 0 | `0`, and not `0000` | A year has its own modifier |
| A selected `coalesce` of a zero date | It chose by the synced value, which is NULL | It chooses by the value that conditions see |
| A grant by a MySQL member that ends in spaces | Fewer rows | Members have the spelling of `utf8mb4_bin` in the fit |
| `lower` and `upper` beside a column under ICU | Every column had ICU's special cases | Each column goes by its own collation. A claim has the special cases only if no column lacks them. |
| Arrays that differ only in their bounds | They were equal | Conditions see the bounds as white space after the JSON, so the elements stay as they are |
| A shift by a column beyond the number's bits | Another number than the processor's | The row fails |
| Arithmetic on a `Decimal128` in an array | It was done as on a real | Refused without a cast. A tag for decimals would have reached every key and order. |

Those that could give more rows change at the upgrade, apart from the last. The others follow `matches`, and so wait for a deploy.

A parameter that is the user's id in only some queries got a warning beside a column of numbers. That is now an error under `matches: source`, since a `sub` that is text loses rows there.

**Tests.** `meaning::random::rare_values`, `a_nan_that_is_made_text_is_its_name` and `arithmetic_on_an_element_needs_a_cast_on_mongodb`.
