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
| The handshake acknowledges the hello, and the ticket waits 5 ms for the request | 12.2 packets | 11.2 |
| Records are sealed without rustls | 358 to 367 MB, 93,000 to 98,000 faults | 304 MB, 74,000 faults. CPU was the same. |
| A live update is compressed in a ready-made code | 10.4 µs for 1,600 bytes, to 777 | 3.3 µs, to 799 |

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
| Deflate's fixed code for live updates | As quick as the ready-made one | 27% more bytes |
| A table of multiples for the issuer's key | Not built. By our estimate it saves 25 µs. | No library offers it, and it is 2% for a signature check of our own. |
| X25519 alone | Not built. It would save 27 µs and 1 kB. | It gives up the post-quantum exchange that devices ask for. |
| `TCP_DEFER_ACCEPT` | Not built | It saves a wake and no packet, and [a stopping node would reset such connections](tickets-for-any-node.md#packets). |

**The request's acknowledgement stays.** With the client's last handshake message, a request is more than one full segment, which Linux acknowledges at once.

## The lone node

A node on 32 cores had taken 4 to 10% more CPU since [the work on memory](a-tablets-memory.md). Part of that is the allocator's two arenas. With 64, the allocator's
samples fell by a quarter, and the wave took 9.05 CPU s against 9.77. With 32 arenas, an unpinned replica took 1,195 µs a tablet against 1,234, and 27 MB more.
Hardly any of it is waiting for a lock, so we take it for cache lines that move between cores. The rest is in the store's reads, as its block cache is half the size.

We kept two. jemalloc can scale its arenas by the machine's cores, but a small container on a large host would then pay the memory. The same run had 5e751ae at 9.81 s.
