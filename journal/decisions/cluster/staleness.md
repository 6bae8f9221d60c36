# Staleness is measured without comparing clocks

## The problem

A node that has lost its feed passes every probe and serves old data. The figure that reveals it must grow whichever
link breaks: Postgres to the leader, the leader to the node, or the node's own applying.

## Options

Only the last was built.

| Option | Flaw |
| --- | --- |
| Entries behind the leader | Zero on every node when it is the leader that has lost Postgres. |
| The age of the newest batch's timestamp | Grows on an idle source, and includes the skew between two clocks. |
| Put a heartbeat through the log | Every node's log and store would be written all night, and skew remains. |
| Ask the leader, and time the answer locally | Chosen. |

The leader says that checkpoint C holds all that Postgres had committed d ago. A node that asked at t is fresh as of
t − d once it has published C. Only durations cross the network. Each node asks four times a second, and the same
answer feeds `status`, so that command never waits for a leader that is gone.

## Staleness does not fail the readiness probe

When Postgres is away, all nodes are equally stale, and a failed probe would take them all out of the load balancer.
A fresh tablet would then get nothing in place of a consistent, slightly old state. A node that trails its peers is a
different case, and the read barrier already keeps it from serving new streams.

## What it looks like

The figure is an upper bound with a heartbeat of one second, so on a healthy cluster it swings between about 0.15 and
1.3 s while the heartbeat itself takes 7 to 18 ms. We expected a band on the status page, and got a slow sawtooth: the
chart samples once a second too, and the two beat against each other. It is harmless, and the alert is set at 30 s.

In a trial, a table that we were not allowed to read stopped ingest while the node stayed ready. Staleness
followed the clock to 202 s, and `status` gave the reason.

## The charts' past

The status page first added up each node's own five minutes whenever it was drawn. When a node died, its share left
every past second: tablets seemed to have risen, and with the leader gone, ingest to have been 0. Caching peers'
histories would help only a page that was already open, and having every node poll every other grows with the square of
the replicas. So each node sends the leader one sample a second, and stores the sum that it gets back. The price is a
gap during an election, which is drawn as one.

The page noticed a hung node only when a request timed out, after 15 s. A shorter limit would have blamed a healthy
node that waits 2 s for a hung peer. Requests now overlap, and a clock of the page's own shows the figures' age.
