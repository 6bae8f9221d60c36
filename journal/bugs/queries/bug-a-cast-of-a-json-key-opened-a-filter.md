# A cast of a JSON key opened a filter

A tester of 0.5.0 found it. `shut ->> site::text IS NULL` gave the rows that Postgres withholds.

**Cause.** The grammar has PowerSync's precedence, so the cast went to the member, and an integer finds nothing in an object. `doc ->> n + 1` had the
same flaw, and `doc ->> '$.a'` read a path where Postgres reads a key.

**Fix.** Either reading would surprise someone, so the forms are refused, and the refusal prints both in parentheses. A key that is a word stays, as
in `doc ->> 'k'::text`, which is how Postgres prints a view.

**Cost.** A config in service with one of these forms is held. `json_extract(doc, '$.a')` keeps its buckets.

**Test.** `a_rare_form_or_a_selected_value_is_as_in…`, on the real database.
