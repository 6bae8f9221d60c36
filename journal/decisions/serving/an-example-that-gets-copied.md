# An example that gets copied

| Fault | Cause | Change |
| --- | --- | --- |
| An entry that was typed while the page opened was lost, and the page then did not open offline | The form had no handler until the snapshot had come, so Enter went to `/?title=...`, which the service worker did not know. | The button is off until there is a handler, and that waits for the database. The worker is registered first, and ignores the query. |
| "Up to date" while the node hung | Over HTTP, the web SDK 2.4.2 has no limit on silence, and does not report keepalives. | A WebSocket, which it gives up after 30 s of silence. |
| One write that Postgres always rejects blocked the device | The SDK tries the head of its queue for ever, and applies no checkpoint meanwhile. | The backend tells a refusal from a failure by the SQLSTATE's class. A refused transaction moves to a local table, and the page lists it. |

Polling the readiness probe would notice a hang sooner. But behind a balancer it asks another node, and a fleet that copied it
would send 60,000 requests a second at one each 5 s.

Dropping a refused write silently is simpler, and loses what a technician typed. Missing privileges and missing tables are not
refusals, because an operator can mend them and the write then goes through.
