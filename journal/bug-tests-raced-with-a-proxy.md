# Tests raced with a proxy and a browser

A model found both by running the SDK's tests in a loop, with threads woken late.

- **`Proxy::refuse` only set a flag.** A connection whose task slept through a refusal of 9 ms stayed up, in 1 of 2,423 rounds. A refusal now counts as a cut too, and a connection notes the count as it is accepted.
  `the_briefest_refusal_closes_a_connection` shows it. The bookmark's test also disconnects the SDK before it edits that database.
- **The test of cut downloads went offline before a late browser had stored anything.** It now waits for the first stored op, and keeps its assertions.

The demo's test now polls for its servers' end, and a failed checksum prints the logs. `scripts/test` finishes every stage and ends with the failures, since a refused run had not named its test.
