# Crowds in which each tablet has its own subset

## The problem

Thousands of tablets that share hundreds of buckets, which all change together, could wait over 10 s for a checkpoint. [Passages](passages.md) mended that where the tablets have the same buckets. In the new scenario `assortments`, each has
its own 240 of 300, so each update is compressed anew.

We first saw no such wait: with 4,000 tablets on two cores and ten commits a second, all had the last commit after 1.9 s. But the last commit is the one after which the load ends. With each commit also moving the scenario's fence, the
longest wait for any was 15 s, and 12 s with fd7b372.

| 4,000 tablets on two cores, one run each | Longest wait, s | CPU for an update, about |
| --- | --- | --- |
| BSON and gzip over HTTP | 4.8 | 0.5 ms, a third of it deflate |
| WebSocket | 16.0 | 2 ms |

- **A stock WebSocket client takes ten lines at a time,** and a line holds one bucket. So an update is 24 round trips, each with two reads and a write. The sockets' counters showed that we already send all ten in one packet. The kernel had a
  third of the node. Only sending past the client's credit would lessen that.
- **A step ended after 128 lines.** The rest of an update then waited behind the whole crowd again, while its checkpoint grew old.
- Tablets that are slow fall out of step, and then lack different ops. Reading those anew was most of the catch-up threads' time over WebSocket.

## The tries

Two builds ran side by side on a core each, with 2,000 tablets and 200 commits in 20 s. The tablets ran at a load average of 80 to 135, so the waits are partly their own, and only the two of a pair can be compared.

| Change | Longest wait without, s | With | Kept |
| --- | --- | --- | --- |
| A live update may have 1,024 lines in a step, within the same 256 kB. Over HTTP: | 2.7; 7.4 | 2.3; 2.7 | Yes |
| The same, with half over WebSocket | 7.8; 6.0; 5.8 | 5.5; 7.4; 4.6 | |
| The runtime looks at sockets and its shared queue between any two turns | 6.5; 7.9; 16.3 | 4.0; 5.5; 13.9 | No |

- One step won four pairs of five, which is weak evidence. Over WebSocket a whole update now waits for credit, so the peak was 550 to 580 MB against 410 to 470.
- The runtime's intervals moved time from HTTP's tablets to WebSocket's: a quarter to a third fewer ops were sent in all. They would change every wave too, which we had not timed. The commit is "Look at sockets and the shared queue between any two turns".
- Recipes are now written word by word, and a follower that already has a bucket's mark is not written to again. Together they took a commit for 800 tablets over HTTP from 322, 322 and 315 ms to 311, 296 and 298. `price-lists` did not move.
- Not built: compressing each line against only the line before it, so that tablets with the same two could share it. We reckoned on a quarter of the CPU over HTTP, for two fifths more bytes.

[A quiet machine's figures](../../measurements/every-load-against-0-3.md) compare the result with fd7b372.
