# Totals for either of two claims shared an id

- **Found by** a tester of the fixes that followed 0.5.0.
- **How it showed.** `SELECT state AS id, count(*) … WHERE owner IN (auth.user_id(), auth.parameter('team')) GROUP BY owner, state` was accepted. Postgres gives two rows, and the tablet kept one.
- **Cause.** A grouped value may stay out of the id if a tablet has only one of it. The review took that for granted if any side of an `OR` tied it to the request.
- **Fix.** Every side must tie it to the same value, and under no collation that joins several texts.
- **Cost.** Such a query in service is held until its id has that value.
- **A relative.** The group of NULL has the id `[null]`, and so had a group with that text. Such text now gains another pair of brackets.
- **Test.** `review::totals_for_either_of_two_claims_need_that_value_in_their_id`
