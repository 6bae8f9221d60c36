# An absent field of a grant lifted a denial

- **Found by** a model, in the test of what queries mean.
- **Showed:** With `NOT EXISTS (… bans.role = members.role)` on MongoDB, renaming `role` in `members` gave banned users their rows.
- **Cause:** A grant's lookup stored NULL for the field, which is harmless as a key, and passes a denial.
- **Fix:** Such a row has a note, and a condition or denial on the route fails on its NULL. Dropping the row would have lost the root of a tree, which has no `parent`.
- **Test:** `an_absent_field_of_a_grant_lifts_no_denial`.
