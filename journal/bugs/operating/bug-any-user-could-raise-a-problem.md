# Any user could make `status` show a problem

**Found by** a model, in the list of known bugs (KB91). One request for too many buckets took the cluster out of Healthy for a minute. With 100 client ids, it also hid every other user's lockout.

**Cause.** [Each lockout](bug-healthy-while-locked-out.md) was a problem, whoever had caused it.

| Option | Judgement |
| --- | --- |
| Make all of them warnings | An honest user's lockout would pass for Healthy again |
| Wait for repeats | A loop costs nothing |
| Tell the user's own doing from the data's | Chosen |

**Fix.** A user's share of the node, and a limit that is passed by a request with over 100 subscriptions or values, are warnings until three users have the same cause. One user takes at most 5 of the 100 places.

**Cost.** One honest user of an app with that many subscriptions, or a fleet that shares one user and outgrows its share, shows only as a warning.
A config under which a small request can pass a limit still lets its users raise the problem, and is worth hearing about.

KB91's other half is no bug. The list of revocations has a stated limit, refuses at once past it, and says what to do.

**Tests.** `a_user_who_asks_for_too_much_raises_only_a_warning`, and `a_user_who_asks_for_too_much_hides_nobody_and_is_a_problem_only_with_others`.
