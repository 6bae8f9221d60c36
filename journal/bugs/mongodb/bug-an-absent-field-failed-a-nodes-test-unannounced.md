# An absent field failed a node's test unannounced

- **Found by** a model, in the test of the clients and connectors.
- **Showed:** With `auth.user_id() NOT IN blocked` in a subquery, a folder with no such field gave nobody its documents. `validate` said nothing, though the manual says that it names each such query.
- **Cause:** [An earlier fix](bug-an-absent-field-of-a-grant-lifted-a-denial.md) made nodes fail on an absent result. The warning still looked only within each table's own expressions.
- **Fix:** It also names the results that a denial is given, or whose NULL could pass a test on a route.
- **Test:** `a_field_whose_absence_fails_a_nodes_test_is_reported`.
