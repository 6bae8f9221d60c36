# A definition that an upgrade had suspended was served from its fallback

`a_node_starts_on_a_config_that_is_now_refused_and_sends_none_of_its_rows` failed once on a busy machine: the tablet got the addresses that the config gave out by mistake.

## The cause

This is from the log of that run, and from the code. The cold start first held the table for a copy, which is a brief hold. It suspended the definitions 44 ms later, and the node was ready 45 ms after
that. A node learns the kind of each hold by asking the leader now and then. An answer from between the two steps says that the hold is brief, and a brief hold's
[fallback](../../decisions/holds/serving-held-tablets.md) is sent to anyone.

## The fix

A report counts only if it is from the checkpoint that confirmed the cold start, or a later one. Until one comes, held tablets wait.

[Marking fallbacks at a loss](../holds/bug-a-hold-beside-a-lost-history.md) already made that test pass, since it adopts another database. It would not have covered an upgrade that loses nothing,
in the middle of a hold.

In a rolling upgrade there is no cold start. A node then goes on serving such a fallback until it next hears the leader, as it was doing a moment before.

## Other holds

A fallback was published and served before its hold, so only a hold that finds fault with the past matters here. Suspension is the one that says so.

Test: `a_hold_must_be_described_again_after_a_cold_start`.

## Since then

[Held tablets now wait](../../decisions/holds/held-tablets-wait.md), so there is no fallback to serve, in a rolling upgrade or otherwise. `random_holds` has replaced that test.
