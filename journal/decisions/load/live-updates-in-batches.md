# Live updates in batches

## The problem

A live update took 27 µs on the connections' threads, where sealing and writing it takes 5. Its lines were 5 of those, and the kernel 11. The server and the runtime had 6.4,
spread over a dozen functions that do next to nothing. Each was the first to touch some part of a tablet: its task, its ticket, its socket's readiness, its TLS state, its list of buckets.
A tablet has an update every two seconds, so all of those are cold, and each miss waited for the one before.

[The method](../../measurements/one-nodes-share.md#how-each-change-was-measured) is a busy machine's. These are µs of the connections' threads for each update, from `perf`.

| Build | All | Kernel | Server and runtime | The session |
| --- | --- | --- | --- | --- |
| Before | 27.1, and 23.6 in another set-up | 10.9, 8.6 | 6.4, 5.7 | 1.3, 1.4 |
| After, without fetching ahead | 22.4 | 8.3 | 5.0 | 1.9 |
| After, without [shared updates](passages.md) | 18.6 | 7.6 | 3.2 | 1.2 |
| After | 17.7, 19.0, 17.1 | 7.6, 7.8, 7.3 | 3.0, 3.2, 2.8 | 1.0, 1.4, 1.1 |

So not waking the task gains about 1 µs by itself. What it buys is the chance to overlap the misses, which gains about 4. [On a quiet machine](../../measurements/one-nodes-share.md#against-fd7b372) the gain was about as many µs, of a larger whole.

About 1 µs of the kernel's was no update at all. With over 11,808 of its 20,000 files in use, a node listed `/proc/self/fd` to count them, for a fiftieth of the time. Linux 6.2 and later give the
count as that folder's size.

## The options

| Option | Why, or why not |
| --- | --- |
| A runtime for each core, each with its own sockets | Not built. The misses are to memory, not to the other core's cache, so ownership would not remove them. One slow update would also stall its whole core. |
| A loop for each core, on the catch-up threads | Not built. Those threads wait for the disk, and run at a lower priority. |
| **Whichever task has the turn makes the next tickets' updates too** | The gate, its classes and its accounts stay as they were, and no task is added. |

An idle stream's task leaves its state with its ticket. A batch borrows up to 64 states, fetches them in five passes, each of which follows the pointers that the last one brought, and then makes and
writes each update. Anything else is handed back to the stream's own task: a read from the disk, a full socket, a hold, a failure. A task that wakes while its state is lent is woken again when it returns.

- Only one turn at a time is given before it has taken its batch. Otherwise the first eight tickets of each checkpoint would each get a turn of their own.
- A batch is bounded by its tablets' last updates, so that eight large ones still go to eight cores. It also ends after 2 ms, since the next update may be far larger than the last.
- The least gap between a tablet's updates was a timer in its task, after a turn that it had to give back. It is now the ticket's key in the queue, and the gate has one timer for all.
- A panic in one update also ends the stream whose turn it was.

## Left

The kernel is now over two fifths. Over loopback that includes the receiver's half of TCP, and waking the simulator.

With 4,000 tablets behind saturated links that dropped 23% of packets, one tablet once heard nothing for 40 s. Three more runs passed, as did three of fd7b372. We took it for TCP's backoff, and did not prove that.

**One fair queue for all work was not built.** The gate and the catch-up threads still have a queue each. One queue needs reads that never block a thread, or a cold wave's openings take every thread from live
updates. The store has no such read. The server does not run under the seeded simulation either.
