# One node's share of the wave

## The problem

The wave's p99 is set by the CPU of a two-core node, and only the fleet could show that. [`bucketsync-fleet share`](../../docs/benchmark.md#one-nodes-share-of-the-wave) gives one replica the same load on one machine.
This entry has its floors, and the first tuning against them. The targets were 1.7 times the cold tablets of fd7b372, a live update in 18 µs, and 3.5 times as many tablets on eight cores as on two.

## The floors

`testing/fleet/src/cli/share/floors.rs` times each piece in a loop of its own, on the replica's cores, with the bytes of 50 real downloads. A floor has no runtime, no session and no cold code. It does use our libraries and
our deflate, so it is the least that this protocol costs with those, and not a limit of physics.

These are of one run of the build before the tuning, on a 2.1 GHz Xeon virtual machine at a load average of 80.

| Floor | It counts | µs | The server took |
| --- | --- | --- | --- |
| `handshake` | rustls's half of TLS 1.3, with X25519, ML-KEM and a P-256 signature | 171 | |
| `token` | One ES256 check | 107 | |
| `socket` | An accept, the handshake's reads and writes, and sealing and writing the download | 20 | |
| **Connecting** | | **298** | 402 |
| `request` | Scanning its JSON | 4 | |
| `read` | Two cold reads of 32 kB, and two cache misses for each bucket | 68 | |
| `deflate` | Copying and compressing every line but the region's. It leaves out unpacking and encoding the rows. | 230 | |
| **Catching up** | | **302** | 1,390 in the wave, 1,090 in the herd |
| **A live update** | Sealing 800 bytes and writing them, to 4,000 sockets in random order | **5.3** | 26.5 |
| **A change** | Receiving, decompressing, logging, flushing and three merges, with two cache misses and no parsing | **1.3** | 6.9 |

At the wave's end they add up to 0.22 cores, and the server took 0.81.

Some of those loops later came out above what the node itself spent. Each is now the quickest of seven passes. `heads` has the cache misses that `read` had, and `rows` adds a copy of each piece of a row.

## How each change was measured

One set-up was kept running. For each build the replica was restarted, its page cache dropped, and the herd played, and then 6 s of live updates. One build had a switch for each change. At a load average of 30 to 95 the
replica got under half of its cores, so only CPU time counts, and two runs of one build differ by a tenth. Each run also leaves the tablets up to 2% further behind.

## What each change gained

| Change | Without | With |
| --- | --- | --- |
| [Live updates in batches](../decisions/load/live-updates-in-batches.md), with all that that entry lists | 27.1 µs an update | 17.1 to 19.0 |
| [Passages](../decisions/load/passages.md) | 18.6 µs an update | 17.1 to 19.0. Other loads gain up to 15 times. |
| All that fits in two lines goes as one | 1,087 µs a tablet on the catch-up threads, or 789 beside deflate | 877 to 990, or 612 to 698, in four runs |
| A short piece clears an eighth of deflate's table | 2.0 to 2.3 µs of deflate an update | 1.6 to 1.9. That is weak evidence, as the builds differ in other ways. |

**The region's line.** A call graph showed 6.7 reads and 138 kB for each tablet, against the floor's two and 64. A night changes about 68 kB of a region, and a line ended at 64. Only a line that is all that a tablet lacks can be
found without reading. So every tablet read its region, parsed its directories, found the first line in the cache, and made the second for itself.

That gain is the benchmark's best case. Its tablets all went offline at one checkpoint. Tablets that left between different notices lack different ops, and share no line of the region, before this change or after.

**The bookmark** takes about 4 µs of a returning tablet, by the samples in its own functions, and had no sample in live updates. It also cost nearly every tablet a line: a bucket that takes two lines must move the bookmark
first, and the region did. That went with the region's second line.

## Against fd7b372

On a 32-core AMD EPYC virtual machine that ran nothing else, with one voter and seeds 11 to 13. The two builds took turns. `share` was changed to play the herd straight after 3 s of writes alone, and then 5 s of live updates, for
each build of the replica. No run found a wrong row, of 154,000 compared.

| | fd7b372 | After | After, with a profile |
| --- | --- | --- | --- |
| Cold tablets a second, on two cores | 1,259; 1,317; 899 | 1,425; 1,382; 1,416 | 1,205; 1,541; 1,416 |
| µs for each: the catch-up threads | 883; 824; 1,112 | 766; 764; 757 | 881; 699; 749 |
| µs for each: the connections' threads | 548; 522; 718 | 500; 526; 500 | 587; 482; 516 |
| A live update, µs | 43.9; 41.8; 47.0 | 38.0; 36.6; 29.7 | 36.1; 31.9; 33.7 |
| Peak MB | 534; 520; 481 | 556; 560; 563 | 554; 551; 566 |
| Cold tablets a second, on eight cores | | 4,177; 4,578; 4,648 | |

The host held back the machine's cores during the third run of fd7b372, so the gain is about a tenth. **All three targets are missed:** 1.1 times, 37 µs, and 2.9 to 3.3 times.

- We had expected about 20 µs for an update, from the busy machine. Both builds cost far more here. Our guess is that a write must wake the simulator on an idle core, which the writer pays for. We have no profile from this machine.
  If that is so, writing a batch's updates back to back even when the node is not busy is the next thing to try.
- On eight cores a tablet takes 30% longer on the catch-up threads. We did not find out why. The allocator's two arenas and the store's one lock are the suspects.
- **Profile-guided optimisation** gained 11% in the run that the host disturbed least, lost 15% in another, and tied in the third. Its profile was a replica's alone, from two commits earlier. That decides nothing, so releases do without.
  The commit "Let a release be built with a profile of the program under load" has scripts that work, for a steadier machine to judge.

## What we tried and did not keep

| Try | Result | Why not |
| --- | --- | --- |
| Huge pages, for the misses of a live update | 22.2 µs against 21.3 | No gain |
| Deflate's search with no bounds checks, 48-byte vector compares, and one read of the bitmap for several words | 227 to 245 µs against 240 to 254, for 125 kB | 1% of a tablet, for unsafe code |
| The same, built for AVX2 | 231 against 269 | It needs a second copy of the code, chosen at run time |
| Not looking up the words that follow a space, when the node is short of CPU | 173 µs against 238, and 12% more bytes | 4% of a tablet. On the fleet, bytes are CPU too. |
| A tablet's buckets in a slab | Not built | Following them is 50 µs of 1,500 |

## Why a cold tablet is still far from 1.7 times

Of about 1,400 µs on the serving threads, cryptography has 225, deflate 280 and the kernel 180. Unpacking rows has 100, finding and reading records 150, and nothing else over 60. To finish 1.7 times as many, all but the first three
would have to shrink by two thirds. What could still move it:

- Turning a packed row straight into deflate's tokens. Its shape already says where the column names repeat, which the search finds again for each row.
- Cutting a popular bucket's lines at fixed op ids, so that tablets which left at different times share all but their first.
