# A planned restart that costs no tablet its retry wait

## The problem

A stock SDK waits 5 s after any refusal, and after any end of a stream. A drain already told open streams that their
token had 20 s left, which makes an SDK reconnect at once. But behind a load balancer the new connection often came
straight back, to a node that now answered 503. The same happened on a node that had just started, and on a read
replica that `voters add` was filling.

We counted retry waits for 300 tablets that reconnect every 3 s, over HTTP and WebSocket, under 1,000 changes/s, with
three voters and a replica. Each figure is one run on a busy 32-core machine.

| Change | Balancer | Retry waits, ad2855b | Now |
| --- | --- | --- | --- |
| Rolling restart | nginx | 122 | 0 |
| Rolling restart | probes every 2 s, out after 3 failures, never retries | 128 | 0 |
| `voters add`, `voters remove`, a replaced disk | nginx | 87 | 0 |

## Two kinds of balancer want opposite things

One that probes needs the port to stay open until it has noticed. nginx never probes. It tries another node only when
a connection is refused, and passes a 503 to a POST on to the client. So it needs the port closed.

| Option | Verdict |
| --- | --- |
| Fail the probe, and go on serving for a while | Right for the first kind. Behind nginx the node fills up again, and does nothing for a start or for `voters add`. |
| Close the port whenever the node is not ready | Right for nginx. It hides the probes and `status`, and the first kind sends tablets into the closed port. |
| Answer new streams with the same token notice | Chosen. It works with any balancer, since the client does the retry. |

The notice period is still needed for the moment when the process is gone. Behind the probing balancer, a notice of
0 s gave 53 retry waits, 3 s gave 41, and the default of 10 s gave none.

A referral makes the app fetch a token, so a loop of them would hammer the app's backend. Two rules prevent that. A node
refers only while some voter says that it is ready. It refers one client at most 12 times a minute, and then refuses.

## Two races that one green run hid

The tests passed at the first try. Repeated on a loaded machine, they failed twice.

- **1 run in 6: six WebSockets were reset.** The drain waited for requests and streams, after a pause of 100 ms for
  whatever had just been accepted. A WebSocket between its upgrade and its first frame was neither. A connection now
  counts from its accept, and the pause is gone.
- **1 run in 42: one 502.** We accept the kernel's queue before closing the port, and had guessed that the gap between
  the last accept and the close was too small to matter. A test that closes a busy port lost 18 connections in 480
  closes. The port now first gets a socket filter that drops SYNs. Such a connection tries again a second later, is
  refused, and goes to another node. That lost 0 in 480, and 30 more runs behind nginx, at a load average of 170, had
  no retry wait.

## nginx's `max_fails`

With nginx's default of `max_fails=1`, a quick rolling restart left 268 of 300 tablets on 502s two minutes later, with
every node ready. Our reading: after one refusal, nginx gives a node one trial request every 10 s, and clears the mark
only when that request *ends*. A sync stream does not end. A crash sets the same mark, so no drain can avoid it. The docs
give `max_fails=0`, which the tests use.

## `voters add`

A replica that becomes a voter needs the row index, and stops serving while it is copied. We did not make that copy
run in the background. Its tablets are referred like any others.

## The Rust SDK does wait

Its download loop drops the instruction to fetch a token early, so no line from a server makes it reconnect at once. Its test of a
rolling restart was let off the wait, while the docs went on promising none. They now name the exception.
