# A stream that a user did not have decided which copy of a row she saw

Found by an independent test of the rules, by a model. The fix for [overlapping streams](bug-overlapping-streams.md) caused it.

## How it showed

Three streams gave `users`: a directory, the user's own whole row, and the directory again by another claim. A user without that
claim lost her own `email`.

## Cause

The first and third streams share a definition, and it took the place of its last use.

## First fix

It keeps its first place, as in release 0.2. It moves only if the later use goes to everyone who has the earlier ones. That left a
user with only the second and third streams seeing the second's copy, and a warning. No order of two buckets' ops serves both users.

## Second fix

The later use gets a definition of its own, by a count in its canonical form. The config is assembled as before, and again only if
a use turns out to lose to a rival before it.

| Option | Cost |
| --- | --- |
| Set apart every repeat with a rival between, in one pass | Configs that were right already get new buckets at their next deploy |
| Put the stream's name in the fingerprint | It does nothing for repeats within a stream, and a rename downloads again |
| Set apart only those that lose (chosen) | Up to four passes. The rows of such a query are stored once more. |

A wrong guess was that two passes would do. In A, B, A, B the second B is in order until the second A has moved.

A changed fingerprint needs a new revision of the language. Raising it for every config would stop all deploys during a rolling
upgrade, so a config gets revision 2 only if it needs it. Such a deploy is refused while a node that answers is older. A node of 0.3.0
that was away refuses the stored config, and serves nobody. A config that is stored already keeps its buckets until it is deployed again.

## Tests

`repeats::the_last_query_that_a_user_has_wins_however_queries_repeat` tries all 243 configs of five queries in three forms, in one,
three and five streams, for all 31 users.
