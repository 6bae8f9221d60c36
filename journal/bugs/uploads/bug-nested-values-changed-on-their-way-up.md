# Nested values changed on their way up

**Found by.** A tester of 0.5.0.

**How it showed.** A `jsonb[]` of arrays became a two-dimensional array, and an infinite float became finite. Ranges,
multiranges, arrays of array domains and `-infinity` were refused in their synced form.

**Cause.** `json_to_record` did the conversion. It takes each nested array for a dimension, and knows nothing of the
synced forms.

**Fix.** values.js walks the column's type and writes Postgres's own text.

**Cost.** A query of the catalog for each uncommon type in an upload. `9999-12-31` and a `null` in an array of JSON each
stand for two values. Either choice syncs back as what the device showed.

**Test.** `testing/sdk/uploads/seeded.test.ts`, whose devices copy two values of each of 32 columns.
