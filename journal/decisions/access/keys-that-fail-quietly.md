# Keys that fail quietly

A node whose only JWKS was unreachable refused every token and said "Healthy". The failure went to the log and nowhere else.
Three more faults had one cause: a fetch was something that a token with an unknown `kid` did, to all URLs, and waited for.

| Fault | Change |
| --- | --- |
| A key that was replaced under its old `kid` failed for up to 5 minutes | A wrong signature also starts a fetch. The limit of one in 3 s already bounds what forged tokens can cause. |
| One hanging issuer held another's new key for the 10 s of its timeout | The token is tried again after each answer, and not after the last. |
| Keys were refreshed only when used | A loop refreshes them. An idle node's keys had expired by morning, so the hour of grace was gone just when the wave came. |

| When a node has no key | Outcome |
| --- | --- |
| Fail the readiness probe | Not chosen. An issuer's outage reaches every node at once, so the balancer would have none left, for other issuers' users or for `status`. The price: a node that starts during an outage refuses tablets that its peers would serve, and they try again in 5 s. |
| A problem in `status`, a gauge and an alert | Chosen. Nodes that have the same message are listed on one line. |

A skipped key is a warning, except for `use: enc` beside a usable key. Issuers publish those as a matter of course, and a
warning that is always there teaches people to ignore the rest.

AWS-LC has no Ed448. Naming the curve in the refusal would have been honest, but leaves a team whose tokens work on
PowerSync Service unable to move. So it uses RustCrypto's `ed448-goldilocks`, which has only a pre-release with signatures, and
is pinned. Its code runs only for an operator who publishes such a key. A test checks it against a signature by OpenSSL.
