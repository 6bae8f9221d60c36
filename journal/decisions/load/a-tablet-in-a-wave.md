# A tablet in a wave

## The problem

Twenty two-core nodes finished 4,000 returning tablets a second, and a wave brings 5,000. On one machine a tablet had cost 2.3 to 3.2 ms,
against a target of 2. [The last attempt](a-tablets-cpu.md) found a flat profile, so this one counted packets, thread switches and pages too.

## The measurement

The data is [as before](a-tablets-memory.md#the-measurement): 150,000 technicians, of whom one in ten returns, 6 million changes behind, over
TLS 1.3 with ES256, BSON and gzip. Each build is a read replica on two cores, and all builds run at once. Two things were new.

- **The builds swap cores every 0.7 s.** On a shared machine one pair of cores can be a third slower than the next. Two builds of the same
  code now come out within 1%.
- **CPU is read for each kind of thread,** from `schedstat`, and packets from `ss -ti`.

Our first profile was of a build without LTO, and blamed `Zip::new` and `array::map`. Its downloads were 35% slower than a release's.

## Where a tablet's 1.4 ms went

With no writes, at 750 tablets a second. A tablet gets about 230 rows, as 38 kB.

| µs | Work | Floor, as we see it |
| --- | --- | --- |
| 235 | Cryptography: X25519 40, ML-KEM 27, our signature 15, the token's 68, hashing and AES | About 180, with a table for the issuer's key |
| 210 | Deflate | 140, which is one text in a hot loop |
| 310 | The store: finding 45 buckets, reading two blocks, following the buckets | Mostly cache misses |
| 90 | Unpacking rows and writing lines | |
| 210 | The kernel: sockets, and 3.5 thread switches | 130 |
| 65 | The allocator | |
| 280 | rustls, JSON, HTTP, rules, the session, the runtime | |

It had 12.2 packets, and left 19 kB in memory. A live update took 38 µs, of which the kernel had 16 and deflate 5, and two packets.

**On the fleet the same tablet is 10 ms of a machine.** Those processors are 2.4 times slower at the same code. A quarter of each machine goes to its
network, and two thirds of the packets are live updates and their acknowledgements. A tenth goes to page faults, since a page that the process has
never touched is also new to the host. In the serving threads, faults equal the growth of the resident size. So memory is CPU there.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| The handshake acknowledges the hello, and the ticket waits 5 ms for the request | 12.2 packets | 11.2. The ticket had nearly always shared its packet already. |
| Records are sealed without rustls | 358 to 367 MB, 93,000 to 98,000 faults | 304 MB, 74,000 faults. CPU was the same. |
| A name is spelled once for a download, and shared lines go last, so that a tablet's own are one text | Catch-up threads: 744, 730, 707 µs | 725, 720, 692, and 1.2% fewer bytes |
| A shared lookup is joined without following its bucket. `folder-tree`, a cold return | 5.9, 6.7 ms | 6.4, 4.9. That is noise, but the step that it removes was 8% of the profile. |
| A live update is compressed in a ready-made code | 10.4 µs for 1,600 bytes, to 777 | 3.3 µs, to 799 |
| **A busy node writes its live updates back to back** | On the fleet: 4,058 tablets a second, p99 22 s | 4,489, and 13.7 s. One run each, with the line above, the line below and some work on the store. |
| Shared lines that nobody wants are freed | On the fleet: 560 to 610 MB, and 100 more in the next wave | 440 to 520 MB in the same run, in which the store and the log also kept less |
| Our half of a handshake joins the batch | Connections' threads: 572, 578, 585 µs | 547, 534, 537. The wave's median is up to 40 ms longer. |

All but the last, with other work on the store, against the start:

| 15,000 tablets | Before | After | Target |
| --- | --- | --- | --- |
| A tablet, with no writes | 1.34 ms | 1.27 | |
| A tablet in a wave of 40 s, with its share of 12,000 changes a second and of their live updates | 2.45 ms | 2.25 | 2 |
| The same, on the serving threads only | 1.96 ms | 1.81 | |
| A live update | 40 µs | 32 | |
| Resident size after that wave; its peak | 463; 526 MB | 400; 433 | 450 |

So the work of one tablet fell by only a twentieth. What moved the fleet was the cost of packets, which this machine cannot show.

### Writes in batches

We had concluded that a live update was four fifths packets, and that only sending fewer could help. A bare program on the fleet's machines showed otherwise. With 5,000 small writes
a second, each cost the whole machine:

| Written | µs |
| --- | --- |
| A few each millisecond | 136 |
| In a burst every 20 ms; every 200 ms | 62; 35 |
| In the same bursts, with 40 µs of work between two writes | 100; 86 |

So releasing updates in rounds is not enough: nothing may come between the writes. A stream's task now seals its update and parks the bytes under its TLS, and goes back to
sleep. One task writes all that are parked. Waking each stream's task again for its write would have put the runtime between the writes. `io_uring` was not tried, as many containers forbid it.

Parked bytes count as written. The only new state is a write that the socket does not take whole, and then the stream's task is woken and sends the rest as it reads.

With one batch and a delay of 100 ms, a bystander's worst wait beside 6,000 kiosks was 320 ms, where 5e751ae's was 191. A crowd's updates now have a batch of their own, and others wait 25 ms at most.

### Lines that stayed

Replicas grew by 100 MB from one wave to the next. A node made about 2,900 shared lines in a wave, of over 20 kB each. A line that is not all that a tablet lacks of its bucket is kept by its ops,
and not in the bucket's one slot, so each write to a region left such lines behind. Nothing was evicted below 256 MB. We inferred this from the counts, and did not look into the heap.

A cap would have cost a lone node its hits. A slot for each bucket's nth line would have made tablets at different positions evict each other. So a line of a small bucket is freed when a sweep finds that
nobody has wanted it for 5 s.

### Records without rustls

rustls has an interface for handing a connection to the kernel: it gives up the keys, and still derives the next ones. We take the keys and seal
records ourselves, in about 250 lines. The cipher is still the library's. A key is expanded for each write, which costs no more than finding an expanded one in cold memory.

Kernel TLS would be the same with less code, but needs a module that many hosts lack, and keeps the expanded keys in the kernel instead.

The tests run every cipher suite against rustls's client, and change, cut, repeat and reorder records. OpenSSL's client also passed, with padding, resumption and a key update.
A key update that is split over records is refused, though the RFC allows it. It is five bytes long.

## What we tried and did not keep

| Try | Result | Why not |
| --- | --- | --- |
| Opening a session on the connection's own thread | 1,013 µs against 1,097, with 1.5 switches against 3.8. An up-to-date tablet with two buckets and no TLS: 0.16 ms against 0.20. | An opening may read the disk, or work out 10,000 buckets, and nothing tells beforehand. Either would stall every live update of that thread. In a cold wave every opening reads. And a node that is behind already makes only 1.2 switches a tablet. |
| Deflate compiled for AVX2 and BMI2 | 144 µs against 138 for 90 kB | No gain |
| Looking up all of a text's words first, without a branch, and then extending the matches | 144 to 160 µs against 134 to 147, and 2% more bytes | We had blamed mispredictions. On a core that is shared with another thread, instructions are the limit. |
| Fat LTO with one codegen unit | 1,247, 1,248, 1,219 µs against 1,276, 1,303, 1,249 | 3% for a build that took 23 minutes on the busy machine, where the usual one took 2 to 6 |
| Idle sessions without their heads | Not built. With the allocator's size classes it saves about 15 MB. | A bucket that is announced again would have to read its head at the session's checkpoint, which is a new way to be wrong. |
| Deflate's fixed code for live updates | As quick as the ready-made one | 27% more bytes |
| A table of multiples for the issuer's key | Not built. By our estimate it saves 25 µs. | No library offers it, and it is 2% for a signature check of our own. |
| X25519 alone | Not built. It would save 27 µs and 1 kB. | It gives up the post-quantum exchange that devices ask for. |
| `TCP_DEFER_ACCEPT` | Not built | It saves a wake and no packet, and [a stopping node would reset such connections](../serving/tickets-for-any-node.md#packets). |

**The request's acknowledgement stays.** With the client's last handshake message, a request is more than one full segment, which Linux acknowledges at once.

## The lone node

A node on 32 cores had taken 4 to 10% more CPU since [the work on memory](a-tablets-memory.md). Part of that is the allocator's two arenas. With 64, the allocator's
samples fell by a quarter, and the wave took 9.05 CPU s against 9.77. With 32 arenas, an unpinned replica took 1,195 µs a tablet against 1,234, and 27 MB more.
Hardly any of it is waiting for a lock, so we take it for cache lines that move between cores. The rest is in the store's reads, as its block cache is half the size.

We kept two. jemalloc can scale its arenas by the machine's cores, but a small container on a large host would then pay the memory. The same run had 5e751ae at 9.81 s.
