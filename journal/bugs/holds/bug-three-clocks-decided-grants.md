# Wrong clocks gave rows out, and took them away

A model found these on 0.4.0, in the cases `slow-clock-sends-rows-after-a-revocation`, `mongodb-ended-grant-gets-later-rows` and `fast-clock-takes-granted-rows-away`. All nine variants pass now.

## A checkpoint whose `now()` was before its last commit
`UPDATE passes SET ends = now()` revokes only if the checkpoint's clock has reached that commit's time. It had not in two ways.

**The source led by 2 to 8 s.** One limit said when its clock stops counting, and another when readers are held. Between them, rows were placed by the leader's clock and served.

| Option | Cost |
| --- | --- |
| Trust the source up to 8 s | A jump of its clock publishes embargoed rows 8 s early, where 2 s are promised |
| Delay the stream until our clock has caught up | Every tablet is up to 6 s late, also those that read no timed row |
| One limit of 2 s (chosen) | Readers of timed rows wait until a clock is set, and `status` says so |

**MongoDB joins commits into one transaction,** which had the time of its first batch. The source now sends `Event::Time` before each later batch. The check at a marker read the time of `Begin` too, and
would have ended a hold on an old reading, so it takes the stream's last time. Postgres and MySQL never join commits.

## A node ended grants by its own clock
It has to, while the source is away. My first idea was to cap the node's clock at the newest checkpoint's time, plus the time since it was applied. That is wrong: a node that applies a backlog looks just like one
whose clock is fast, and its grants would not end. Only a round trip tells the two apart. Comparing with the leader's clock fails if that is the wrong one.

A heartbeat is a round trip to the source. It gives the leader bounds on the source's clock, which ride on the status that each node polls four times a second. A node moves its time into those bounds.
When readings stop, the monotonic clock carries them on. That clock may stand still in a suspended machine, so after 5 s the later of two accounts counts: the bounds, or the wall clock less its last known lead.
A clock that jumps ahead during an outage therefore still ends grants early. Nothing can tell that from a suspension, and it fails closed.

A model that tested this found a leak that it had made: when Postgres's clock alone went back an hour, nodes followed it, and ended grants returned. The upper bound now never falls below `now()`, and takes in the
leader's clock while the two disagree (`nodes_are_not_sent_back_to_a_source_that_lags_far`).

The replica's test then failed in a full run: the node had become ready before any poll had brought the time. Waiting for the first answer was not enough, since that can precede the first heartbeat.
Under a config that reads the clock, it waits for an answer that has the time. At first a second answer did as well, so after a cold start a wrong clock still counted until the first heartbeat.
Now it waits up to 5 s from the leader's first answer (`a_node_waits_for_the_first_heartbeat_but_not_for_ever`). Waiting for ever would serve nobody after a restart while the source is away, or under a leader of 0.4.0. Those starts take 5 s longer.

The cost is a read lock and a second reading of a clock at each checkpoint of a tablet, only under a config that reads the clock.

## Tests
- `a_lead_of_a_few_seconds_serves_no_row_that_has_ended`
- `on_mongodb_a_transaction_that_takes_in_later_commits_takes_their_time`
- `a_replica_whose_clock_is_wrong_gives_the_sources_answer_and_is_named`
