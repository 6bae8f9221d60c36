# `->` against plain text opened a filter

- **Found by** a model, in a test with MySQL as its oracle.
- **Showed:** `meta->'$.visibility' != 'private'` gave out the private rows, and a mask or a denial of that form never held. `meta->>'$.locks.*' IS NULL` passed every row.
- **Cause:** `->` gives JSON, whose strings have quotes. MySQL makes JSON of the other side. The review refused an equality with `->` only if that side was a number or JSON too. A `*` was read as a key.
- **Fix:** On any source, such an equality counts as one that can miss, unless the other side is a constant that is JSON. So it is refused wherever that gives out rows. MySQL's wildcard is refused in conditions and keys.
- **Test:** `an_arrow_or_a_wildcard_in_json_opens_no_filter_on_mysql`.

Taking the quotes off would agree with MySQL, but would break `= '"public"'`, which works on 0.4.0 and in Postgres. For that reason such constants keep their meaning, and the manual says so.

On MongoDB, a stored config was held only for the errors that documents give rise to, so this one would have been served on. `a_stored_query_that_is_wrong_on_any_source_is_held` shows that it no longer is.

**A slip,** which a model found in a test of this fix: `ifnull(m -> 'a', '') != ''` only tests for presence, and was refused. It is taken again. Other fallbacks are not, since `ifnull(m -> 'state', 'private') != 'private'` has the same form and gives out the private rows.
