# One failure detector, and peers that are too old

## The detector

Whether a peer was alive was worked out in seven modules of two crates, with its time limits in four. The verdicts on a peer, a connection
and a leader are now in `transport::failure_detector`. It lives in the transport because that sees every byte that arrives. A crate of its own
would have needed the traffic classes too.

We expected to fold in the probe and the watchdog as well. They answer another question: whether *this* node is fit to serve. They need the read
barrier and the log, so they stay above consensus, as `health`, and take their time limits from the detector.

## Refusing a release before 0.3

Releases 0.1 to 0.3 can all speak handshake 3, and 0.2 and 0.3 send the same report.

| Option | Outcome |
| --- | --- |
| Raise the handshake's version | Release 0.3 would refuse us, so there would be no rolling upgrade. |
| Look for a field that the report lacks | Our first guess, the clock, was already in 0.2. |
| Ask the node's handler for its version | A node that is starting has no handler, and recovery is below that layer. |
| **Send a harmless request that only 0.3 knows** | Chosen. It costs one call for each process, and none once a report names its revision. |

A peer that fails counts as silent, so it is neither admitted, invited nor followed. Its own votes, pulls and barriers are refused, since they
name no history.
