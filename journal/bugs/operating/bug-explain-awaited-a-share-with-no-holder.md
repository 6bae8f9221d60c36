# `explain` awaited a share with no holder

- **Found by** a model, in the test of what queries mean.
- **Showed:** It said for good that an order with no assignee had not arrived.
- **Cause:** It expected a share in its link unless it was in the direct lookup. With a NULL holder it is in neither.
- **Fix:** It expects a share only if the row has its direct twin.
- **Test:** `a_share_that_nobody_holds_is_not_on_its_way`.
