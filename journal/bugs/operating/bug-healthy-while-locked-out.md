# `status` said Healthy while a user was locked out

**Found by** an independent test, by a model. A user past the limit on buckets got a 500 at each attempt, which an SDK retries for ever.
Only a counter and `explain` showed it, and `explain` needs the user's name.

**Fix.** Each node keeps up to 100 tablets whose stream was refused or ended for a limit on their user: buckets, lookups, their size, or the user's
share of the node. Each cause is a problem in `status`, with one user's name.

| Option not taken | Why |
| --- | --- |
| Watch the counter of refusals | It names no user and no stream. |
| Search the remembered streams | That is 32,768 records under the registry's lock for each report, and peers ask for reports all the time. |
| A warning | The first line would still say Healthy. |

**Cost.** Any user with a token [could raise this problem](bug-any-user-could-raise-a-problem.md), by asking for too much. It lasts a minute after the last refusal, unless the same node serves the tablet.

**Test.** `status_names_a_user_who_is_locked_out_of_any_node_until_the_user_is_served`.
