# Tests raced with a proxy and a browser

A model found both by running the SDK's tests in a loop, with threads woken late.

- **`Proxy::refuse` only set a flag.** A connection whose task slept through a refusal of 9 ms stayed up, in 1 of 2,423 rounds. A refusal now counts as a cut too, and a connection notes the count as it is accepted.
  `the_briefest_refusal_closes_a_connection` shows it. The bookmark's test also disconnects the SDK before it edits that database.
- **The test of cut downloads went offline before a late browser had stored anything.** It now waits for the first stored op, and keeps its assertions.

The demo's test now polls for its servers' end, and a failed checksum prints the logs. `scripts/test` finishes every stage and ends with the failures, since a refused run had not named its test.

## The same race, in the test's last step

That mend was too narrow, and CI failed again: the web SDK over a WebSocket had no rows after 60 s. Each connection lasted 0.5 s, and that SDK drops its queue when a socket closes. So a browser that takes 0.5 s over the checkpoint's line never stores an op.

The first guess was that the server reset the bucket at each reconnect. A trace of `ps_buckets` showed a position that only rose, by a line or two of each 700 kB. In 25 runs on a busy machine, that client took 15 to 26 s and 7 to 12 MB, where Node's took 4 to 10 s and 3 to 4.6 MB.

A longer limit or a slower link would only move the race. The link now stalls at the limit, and the test cuts it once the device has stored something. Every connection must therefore advance the device, which was not demanded before. The test of progress through cuts had the same race, and shares the mend.

With Chromium on one core beside three busy loops, the old test failed as it had in CI. The first mend failed there too, since it gave the whole last piece 60 s. The limit now starts again whenever the device stores more.
