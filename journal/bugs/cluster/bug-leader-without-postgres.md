# A voter that could not read Postgres kept the lead

**Found by** an independent test of the cluster's faults, by a model.

## How it showed

One voter of three had a wrong password or role, or lost its route to Postgres. Once it led, no commit reached any tablet,
although the other two could read the source.

## Cause

A leader handed over only if its source's hosts, database, publication or slot prefix differed from every other voter's.
Nothing asked whether another voter could connect.

## Fix

While ingest is stopped or connecting, the leader tries a plain and a replication connection. If that fails, it asks the
other voters to try. When one with the same source address succeeds, in two rounds in a row, the lead goes to that voter
by name. The most advanced voter, which an ordinary handover picks, may have the same fault.

The lead stays where it is in an outage of Postgres, since nobody passes, and while ingest waits for `adopt`, since the
leader passes. The older rule made the lead circle in an outage if each voter had an address of its own. It now holds back
while no voter can connect.

## Cost

Two short connections a second from a leader whose ingest is stopped, and from each voter if the leader's fail. There is one
new question between nodes. A voter of an earlier release refuses it, and is not chosen. A leader whose packets are dropped
first waits out the stream's 15 s of silence. A role that can connect but lacks a grant still keeps the lead.

## Tests

`the_lead_goes_to_the_only_voter_that_can_log_in_to_postgres` and `the_lead_stays_while_postgres_is_down_for_every_voter`.
