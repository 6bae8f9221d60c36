# Back to rustls's records

[We had sealed and opened TLS records ourselves](../load/a-tablet-in-a-wave.md#records-without-rustls), for memory. Once [live updates](../load/live-updates-in-batches.md) were mostly cache misses, it seemed that our smaller state might
save CPU too. If not, it had to go: it was 400 lines of nonces, key changes and alerts that only we had read.

The two builds took turns as the replica, [on a busy machine](../../measurements/one-nodes-share.md#how-each-change-was-measured).

| | Ours | rustls's |
| --- | --- | --- |
| A live update, µs of the connections' threads | 19.0, 17.1 | 19.9, 19.8 |
| The same, without the kernel, which is alike in both | 11.2, 9.8 | 11.9, 11.9 |
| Of that, in the cipher, rustls, the allocator and copies | 1.7, 1.7 | 2.4, 2.3 |
| A tablet in the herd, µs of the same threads | 630, 537 | 636, 577 |
| Resident MB afterwards | 392, 406 | 444, 402 |

Ours saves about 0.7 µs that can be traced, or 4% of an update, which is 0.005 cores in the wave. The rest is within what two runs of one build differ by. So rustls has the records again, through its interface without buffers.
A stream is charged 3 kB more. The last commit with our own is the one before "Leave TLS records to rustls".

Two tests changed with it. One wore out a key through a hook in our code, and now does so with a suite whose keys last for 16 records.
The other alters records. Ours refused a TLS 1.3 record whose outer kind or version had been altered. rustls takes it, with its contents intact. The test now allows just that, for those three bytes.

rustls also ends a connection at its client's 33rd change of keys with no data between. Ours took the 40 that we tried. We know of no client that sends so many.
