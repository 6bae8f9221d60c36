# A tablet within the limit on buckets could never reconnect

**Found by** an independent test of the clients, by a model.

**How it showed.** With 60,000 buckets allowed, a tablet with 50,000 synced once. Each later request named them all, passed 4 MiB, and got 413.
Taking the buckets away did not free it, since only a checkpoint tells it so.

**Cause.** What a stream may be granted grew with the setting, and what a request may hold did not. Even the default allowed 4 MB of
parameters, which with their positions are over 4 MiB.

**Fix.** The limit on a body follows from the limits on buckets: twice their parameters, for escaping, and 200 bytes each. The limit on the parsed
request follows from that.

**Cost.** The default is 10 MB, and a proxy in front must allow as much. It is charged to the user's memory as it arrives.

**Test.** `a_tablet_with_as_many_buckets_as_it_may_have_can_name_them_all`.
