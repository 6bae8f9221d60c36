# `bucketsync test` read `numeric` and `uuid` columns as text

**Seen.** An app that was built from the manual had a total of a `numeric` column. Devices got `"18.75"`, and its test file got a real.
With prices of 9.00 and 10.50, the test also let both rows pass `price > 9.5`, neither pass `price = 9`, and took 9.00 for the greatest. A node was right each time.
So a test could pass for a config that gives other rows in service.

**Cause.** Postgres's `numeric`, `uuid` and `text` are decoded alike, and `class_of` tells them apart by the type's name. The test command passed an empty name,
which gives the class `Other`. That was harmless while queries saw all three as text, and became wrong once they compared each as the source does.

**Fix.** Each column of a test keeps its type's name. `a_test_compares_sorts_and_adds_numeric_and_uuid_columns_as_postgres_does` has five such queries,
and its files gave seven differences on the program from before the fix.

**Left.** `types` takes no scale, so a sum has no trailing zeros in a test. The manual says so.
