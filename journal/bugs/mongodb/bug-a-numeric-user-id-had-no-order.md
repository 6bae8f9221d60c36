# On MongoDB, a `sub` that is a number had no order beside a field

- **Found by** a tester of the fixes that followed 0.5.0.
- **How it showed.** `o.n > auth.user_id()` in a subquery gave no row for `sub: 4`, and a denial by it held always. Release 0.5.0 was right.
- **Cause.** Queries now read the user's id as text, and text has no order beside a document's number.
- **Fix.** Such an order reads the token's number if the field is a number.
- **Test.** `meaning::lookalikes::a_group_is_whole_however_its_key_is_stored_and_a_numeric_id_has_an_order_on_mongodb`
