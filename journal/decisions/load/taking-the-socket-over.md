# Taking the socket from the HTTP library

## The problem

A tablet is idle nearly all the time, a node holds 15,000, and each should cost under 12 kB. Its session takes about 7.

## Options

Growth of resident memory for each of 10,000 idle connections that had sent a request with 42 buckets:

| Server | Bytes a connection |
| --- | --- |
| axum, with a streaming body and **no session at all** | 21,599 |
| Ours, with the session | 9,466 to 11,404 over all runs |

The whole binary under `bucketsync-fleet bench --only idle` gave 7.5 kB with 5,000 tablets, and 8.1 and 9.7 kB with
15,000. These are lower because a node reuses memory that its first copy freed. None counts the kernel's socket, or TLS.

- **Stay in hyper.** Its read and write buffers live as long as the response. That alone is nearly twice the budget.
- **Parse HTTP ourselves.** Not built. A browser sends its preflight and its stream on one connection, and proxies
  send chunked bodies and `Expect: 100-continue`. No function of hyper's was among the top 75 in a profile of
  reconnects, so there was little to gain.
- **Let hyper parse, then drop it.** Chosen. The handler for a stream authenticates, waits for the barrier and opens
  the session. A refusal is an ordinary response. On success the handler never returns: the task takes the socket
  back with `into_parts`, and writes the head and the chunks itself. The opening phase is a boxed future, so its size
  is no part of the task that lives on.

WebSocket framing is ours for the same reason. tungstenite keeps its buffers, and copies each message into one, where
we want a header in front of bytes that other connections share. It is the independent client in the tests.

## What went wrong

- Having taken the framing over, we own its corners. nginx speaks HTTP/1.0 upstream by default, which has no chunks.
- An RSocket stream first ended with COMPLETE, as the specification suggests. Running the JavaScript SDKs showed that
  they drop queued lines at the end of a stream, so they missed `token_expires_in: 0` and kept the expired token.
  Streams now end with an error that carries a code.
- Bytes held for a full socket were counted in our own queue only. Under TLS that queue can be empty while rustls
  holds 64 kB, so such a reader counted as holding nothing. A test that waits for the count to rise found it.
- Each request was limited to 4 MiB, but nothing limited their sum. Large ones now share 1 GiB.

## Reconnects: the goal was missed

The goal was 10,000 up-to-date reconnects a second for each core, or 100 µs each. PowerSync Service does 324.

| Set-up | Load average on 32 cores | Reconnects a CPU second |
| --- | --- | --- |
| Server and store alone, NDJSON | 16 | 6,652 (108 µs ours, 42 µs kernel) |
| The same, BSON and gzip | 16 | 5,479 |
| The same | 70 to 190 | 3,300 to 4,500 |
| The whole binary, BSON and gzip | 70 to 170 | 2,475 to 4,193 |

It was never measured on a quiet machine. The guess had been that HTTP, the JWT and JSON would dominate, but parsing
is a few percent. The profile is flat and bound by cache misses: following and unfollowing 45 buckets (16%), the
allocator (10%), deflating the checkpoint (7%), finding the heads (2 to 5%), and the kernel (24%). Reading all heads under
one lock, and hashing the claimed positions instead of sorting them, gave 0, 16 and 16% in three alternating runs.
What is left to try is fewer allocations, of which there are about six for each bucket.
