# Behind real proxies

## The problem

Our tests put nginx in front of a node, with settings typed into the test. Nobody had run the block in the manual, nor any other
proxy. Doing so showed four faults.

| Fault | Cause |
| --- | --- |
| A balancer's 502s | hyper has one timeout for a head, and it also runs between requests. So we closed an idle connection at 30 s, and balancers keep theirs for 60. |
| HAProxy called an unready node healthy | Its check is an `OPTIONS`, and we took every `OPTIONS` for a browser's preflight. |
| The nginx block gave a 413, and delivered nothing behind a second nginx | Its default body limit is 1 MB. And nginx obeys `X-Accel-Buffering` but does not pass it on. |
| A WebSocket under a prefix got a 404, which a browser could not read | Paths were exact, and the 404 had no CORS headers. |

The test kit now reads both proxies' settings out of `docs/operations.md`, so the manual cannot drift. The tests send the largest request and
token that a node allows. So the settings also raise each proxy's limit on a head, which is 8 or 16 kB by default.

## Idle connections

| Option | Outcome |
| --- | --- |
| Always say `Connection: close` | Safe with every balancer. But a browser would pay two more round trips after each preflight. |
| Keep every connection for 65 s or more | Google's balancer keeps its own for 600 s. At that length, apps that reach us directly would each hold a descriptor and hyper's buffers, beside their stream. |
| **Keep a few for 620 s, and tell the rest that they will close** | Chosen. No connection is closed behind a balancer's back, and idle ones take about half of the descriptors that streams leave. |

A direct browser's preflight needs none of those places, since its request follows at once. The first request of any connection must
still come within 30 s.

## Two fixes that pull against each other

A browser can read a 404 only if its preflight succeeds, at any path. But HAProxy's plainest check is `OPTIONS /`, which would then
pass on an unready node. So an `OPTIONS` is a preflight, at a probe or an unknown path, only if it has `Access-Control-Request-Method`.
