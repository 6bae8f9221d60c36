# The upgrade turned a sum with a real constant into text

**Found by** a tester. Postgres and 0.5.0 gave 6886 for `sum(n * 1.1::float8)`. After the upgrade, tablets had the text `6886.000000000000403`.

**Cause.** [The refusal was lifted](bug-the-upgrade-held-queries-that-were-right.md) for a config in service, but the constant stayed a real. So each term was rounded, and the exact sum of those had more digits than a real holds.

**Fix.** The constants of such a sum count as exact, as in 0.5.0. Those in a condition within it stay reals. A deploy with `matches: source` is still refused.

**Test.** `meaning::in_service::a_sum_with_a_real_constant_keeps_its_value`.
