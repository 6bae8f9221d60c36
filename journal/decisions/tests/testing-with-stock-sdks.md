# Testing with the stock SDKs

## The problem

Our own client was written from the same reading of the protocol as the server, so the two can share a mistake. Only
the real SDKs show what apps will see. But an SDK hides trouble: on a wrong checksum it logs a warning, downloads the
bucket again and ends with the right rows. A test that only waits for the right rows passes through a resync storm.

## Decisions

- **One app, seven clients.** `App` takes and returns only JSON, so the same class runs in Node and in Chromium, and
  every scenario runs on every SDK and transport.
- **Judge by Postgres, and read the log.** Tables are compared with a query that does not use the sync config. Any
  logged checksum failure fails the test. One test feeds each client a wrong checksum, so that a reworded log line
  cannot switch that check off.
- **Count bytes at a proxy.** "Not downloaded again" and "was reset" are judged by bytes on the link, with titles of
  128 random bytes, so the bound holds under any compression and needs nothing from the server.
- **One testkit.** The JavaScript tests drive the Rust testkit through JSON lines, rather than having a second way to
  start Postgres and nodes.

## Running the tests against PowerSync Service first

The tests were written before our server ran, and debugged against PowerSync Service 1.25.0 on MongoDB 7.0. That
separated faults in the tests from faults in the server, and showed that the tests can fail.

| Result against it | Cause |
| --- | --- |
| A second Node device never connected | Ours. Databases with the same file name share a sync lock within a process, even in different directories. |
| All 7 clients stayed blocked when moved while awaiting a write checkpoint | Expected: it does not know the old number. This is the case that our server has to handle. |
| Node 1.1.1 and web 2.4.2 stopped asking for a new token over WebSocket | A race. The stream ends with `token_expires_in: 0` and then RSocket's COMPLETE. On COMPLETE the SDK discards lines that it has queued, so it can miss the expiry and reconnect with the same token. |

The SDK does drop its token on an RSocket ERROR that names a `PSYNC_S21` code, so that is how our server ends an
expired WebSocket stream.

## What the first run against bucketsync found

103 of 110 tests passed.

| Failure | Cause |
| --- | --- |
| The browser example never caught up | The server's. A lone voter took itself for cut off after a quiet second, and gave up the lead over a thousand times. The example is the only test here that runs one node. |
| Progress ended at 100.08% (4 tests) | The server's. `count` estimated the MOVEs that ended lines, and was 2 short in about 2,500. See [an exact count](../store/an-exact-count.md). |
| The client behind nginx never recovered from a killed leader | The test's. Chromium kept using an idle connection to the dead node's nginx. Moving a device now cuts its connections. |
| The web SDK over WebSocket outlasted a 25 s limit on a link that is cut every 700 kB | That limit was set for this run only, and the suite's own is 60 s. WebSocket carries no compression, and the SDK drops queued lines at a cut: Node met 11 cuts over WebSocket, and 5 over HTTP. |

## A real move

The committed move-over tests use a scripted old service. We also did it once with PowerSync Service 1.25.0 and
bucketsync on one Postgres. All seven clients synced 1,000 rows from the old service and wrote through it. We then
killed its replicator, so that each client's next write checkpoint (number 2) was issued and never published, and
changed the URL. All seven ended with Postgres's rows; the one that we inspected had been given the number 2^40.

That run also corrected the migration guide, which said to drop the slot that is no longer active. One of
bucketsync's own slots is never active.

A device that holds no bucket looks like a new one, so we began to send every client a number above any service's. That
broke checkpoint requests. The SDK posts its first request beside its stream, and if the stream won, its first download
carried our huge number and counted as the answer to all later requests: `waitForSync` returned with old rows. The
existing test missed it, as its download was over at once. A test with a slow link and a busy ingest failed on both
transports. Such a device now gets the number with its first keepalive, if it has chosen none by then.

## More runtimes, and SDKs that we only read

The app now also runs in a process of its own, behind JSON lines: in Node.js 26.8 and 26.15 over TLS, and as a Rust
program on the Rust SDK. That SDK's releases from 0.0.7 need rustc 1.96, which is above ours, so the tests use 0.0.6.

| Found | Consequence |
| --- | --- |
| The Rust SDK does not reconnect when told that its token will soon expire. | It ignores a referral, and is served after the second that we wait. |
| It reports only its latest status, by stream. | The tests of progress and of priorities' status leave it out. |
| Swift splits lines at seven characters, and refuses any media type but NDJSON's. | A test splits our lines in the same way. |
| Kotlin and .NET pass an empty line to the core, which refuses it. | A keepalive can never be a bare newline. |
| Kotlin's WebSocket takes frames of 16 MiB, and its HTTP client waits 40 s. | Both are tested. |
| .NET sends no `Accept` or `Accept-Encoding`, and does not inflate. | It gets plain NDJSON. |

## What it costs

On a shared 32-core machine with a load average above 100, the SDK tests took 231 s. Pinned to two of its cores, of
which they got less than one, they took 487 s and 322 CPU seconds, and all passed.
