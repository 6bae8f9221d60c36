# Keys and denials changed letters that the collation C leaves alone

- **Found by** a model, in the test that has Postgres as its oracle, and by another in a test of [the first fix](bug-lower-under-collation-c.md).
- **Showed:** `lower(owner) = auth.user_id()` gave `émile` the rows of `Émile`. A denial missed `Émile` if only its other side had `lower`, or if both its key and its result did.
- **Cause:** Nodes know no collations, so they lower all of a claim's letters. Every key did the same, so as to match. A denial had one twin, with all of its values in ASCII's case.
- **Fix:** A key keeps to ASCII unless a node changes a case on the way to it, or to a key that it shares. There a denial is filed in each combination of its values' forms,
  and a bare column also as a node would spell it. JSON, enums and the elements of arrays have their collations too. A deploy that changes which keys those are repairs the kept buckets.
- **Tests:** `keys_keep_to_ascii_under_the_collation_c`, `a_denial_misses_no_capital_under_the_collation_c`, `kept_buckets_follow_a_deploy_that_changes_the_case_of_a_claim`.
- **Cost:** Under C, the upgrade compares the tables that have such keys. A row of such a denial is evaluated twice for each of those values.

| Option | Outcome |
| --- | --- |
| Refuse the forms | The manual of 0.4.0 has them, and they are right for ASCII. Their readers would be held at the upgrade. |
| Put the choice in the fingerprint | Stored configs would no longer compile to their buckets |
| Tell nodes the database's collation | It is the only way to be exact for `lower(claim)`. But nodes of 0.4.0 would ignore it, and the keys and the nodes must change at one checkpoint. It was not tried. |
| **Choose by the plan** | Nodes stay as they are, and no user loses the rows under her own name |

**A slip,** which a model found in a test of this fix: `lower('Écarté')` within a key stayed Unicode's while its partner kept to ASCII, so a denial missed it.
Such a constant now counts as a claim's `lower` does. Nor does a number lend its text's collation any more.

**Left:** text that is made of a C column and one of the database's other default collation counts as Unicode's, though Postgres takes C.
`lower(owner) = lower(claim)` still takes `É` for `é`, and a denial by such a claim can hold where Postgres's does not.
