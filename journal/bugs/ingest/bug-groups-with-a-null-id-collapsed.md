# Groups whose id was NULL became one row

**Found by** a tester of 0.5.0, with the manual's `channel || '.' || kind AS id`. Of ten groups a tablet had six, since the five with no `kind` all had the id `''`.

**Cause.** A NULL id was written as empty text, and the compiler asked only that each grouped value appear somewhere in the id. So `lower(channel)`, `a || b`, `'a.b' || '.' || 'c'` beside `'a' || '.' || 'b.c'`, and `infinity` beside `9999-12-31` merged groups too. So did two subscriptions whose parameter was not in the id.

**Fix.**

- A group whose id is NULL, or could be parsed in another way, gets a JSON array of the id's parts. Only the second and later parts of free text are searched for their separator, so `channel || '.' || kind` keeps all its ids if `channel` is an integer.
- An id that is computed from a grouped value, lacks a separator, or omits a subscription's value is refused.
- A time in an id is written with the text that tells it from all others.
- A plain row whose id is NULL is left out, and `status` names it.

Finding real collisions in the row index would have changed fewer ids. But which group keeps the id would depend on the order of commits, and two clusters would disagree.

**Cost.** A few ids of totals change although no other group had them. Some queries that worked on their data are refused.

**Tests.** `totals::no_two_groups_share_an_id` and `an_id_that_can_lose_a_grouped_value_is_refused`.
