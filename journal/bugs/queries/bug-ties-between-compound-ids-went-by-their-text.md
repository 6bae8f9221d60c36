# On MongoDB, ties between compound ids went by their text

A tester of 0.5.0 found it. Of the ids `{n: 9}` and `{n: 10}`, the second counted as the first, so a limit kept other documents than MongoDB does.

**Cause.** The key that settles ties was sorted as it is synced, and a subdocument is synced as JSON. Ids of different types were in the wrong order
too.

**Fix.** An `_id` is sorted by its BSON type, and a subdocument member by member.

**Cost.** The upgrade checks each collection that has a limit, once.

**Test.** `ties_go_by_the_order_of_ids_of_any_type_on_mongodb`.
