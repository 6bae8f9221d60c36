# The text of an `inet` lacked its mask

The random comparison found it, on its first run with advice applied. `host::text != '192.0.2.1/32'` gave the row that it excludes, and the text of a
range was its JSON.

**Cause.** A cast of any other type gave the text that tablets get. Postgres's cast adds the mask.

**Fix.** The cast is refused for those types, except in an id, and no advice names it for them.

**Test.** `a_rare_form_or_a_selected_value_is_as_in…`, on the real database.
