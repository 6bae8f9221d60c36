# Huge pages are off

## The problem

The first screenshot of the status page under load showed about 1 GB of resident memory on each node, beside 12 MB
of live rows and 310 tablets. In the leader's `smaps_rollup`, 600 MB of 1,107 MB was `AnonHugePages`.

The kernel's setting was `madvise`, so we had assumed that huge pages played no part. mimalloc asks for them itself.
A node on 32 cores has over 90 threads, each with its own partly used pages, and a first touch then costs 2 MB.

## Options

The demo with 1,000 tablets and 5,000 changes/s, read after 42 s, on a shared 32-core machine with a load average
over 100. Each cell is the leader, then the two followers. The first two options ran side by side, twice.

| Option | Resident MB | CPU seconds |
| --- | --- | --- |
| mimalloc's defaults | 1,553 / 1,164 / 1,190 | 16.0 / 12.6 / 13.1 |
| | 1,481 / 1,140 / 1,104 | 16.1 / 11.3 / 10.4 |
| No huge pages | 407 / 298 / 297 | 14.8 / 9.9 / 10.7 |
| | 393 / 301 / 311 | 14.6 / 10.0 / 10.7 |
| No huge pages, and freed memory returned after 10 ms | 318 / 247 / 256 | 21.8 / 14.2 / 14.0 |
| mimalloc's defaults, with the whole demo on 4 cores | 573 / 337 / 350 | 9.0 / 6.9 / 6.7 |

## The choice

mimalloc's `no_thp` feature: about a quarter of the memory, and no more CPU. Returning memory sooner saved another
fifth, and took 30 to 50% more CPU in its one run, so that setting stays as it is.

The last row says that most of the waste comes with the number of threads, and hints that fewer threads are cheaper in
CPU at this load too. It is one run.

Not measured: whether huge pages help a first copy or two million bucket heads, where TLB misses are likelier. The
feature only stops the `madvise` call, so a kernel set to `always` needs `MIMALLOC_ALLOW_THP=0` as well.
