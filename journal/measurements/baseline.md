# The baseline: classic compaction

## What it is

The tag `baseline` is commit `d289c8254af1cdd3984216a5f715853fddd1ce4f`. It sends a MOVE for each superseded op that
compaction has reached, and one CLEAR for a prefix with no live row.

**It was not written first.** The first whole version already had strip and fold. The baseline was made by taking them
out of that version, in one commit, and `19e3d65` put them back. So it has the same pages, ingest, cluster and server
as the system of that moment, and it was never tuned. It stands for the scheme, not for any other product.

## How it was measured

On a quiet 32-core AMD EPYC virtual machine, the two builds ran alternately, three times each. Both were driven by the
newer commit's simulator, so that amplification is worked out in one way.

```sh
bucketsync-fleet bench --launch 3 --rate 2500 --backlog 2000000 --bucketsync THAT_BUILD/bucketsync
THAT_BUILD/bucketsync-drill downloads
```

[Another entry](figures-of-earlier-releases.md#against-classic-compaction) has the latest comparison, against `90621bc`. This is the
first, against `8d4fa11`, which was 24 minutes of work after the baseline and so is the better guide to the scheme alone.

| Median (range) | `d289c82` | `8d4fa11` |
| --- | --- | --- |
| Ops a live row, update-heavy, compacted | 51 | 1.002 |
| Ops a live row, delete-heavy, compacted | 101 | 1.003 |
| Bytes, update-heavy: uncompacted, compacted | 51.0, 7.94 | 1.000, 1.000 |
| Bytes, delete-heavy: uncompacted, compacted | 66.0, 22.6 | 1.012, 1.012 |
| Amplification, fresh | 5.06 (5.02–5.11) | 1.08 (1.08–1.09) |
| Amplification, a night behind | 1.75 (1.75–1.76) | 1.09 |
| Amplification, six nights behind | 3.54 (3.53–3.56) | 1.10 |
| The wave on the wire, MB | 373 (372–374) | 248 |
| Buckets reset in the wave | 97,700 (97,500–97,700) | 6,304 |
| Wave p50, ms | 7.7 (7.5–9.2) | 5.6 (5.5–5.7) |
| Wave p99, ms | 16.9 (16.3–19.6) | 10.7 (10.5–10.9) |
| Servers' CPU in the wave, s | 20.7 (20.3–24.2) | 19.3 (18.6–19.4) |
| Commit to tablet p99, all connected, ms | 26.1 (25.1–26.4) | 25.6 (25.0–103) |
| Ingest on three voters, 1,000 changes/s | 160 (152–171) | 164 (138–170) |

## What it shows

- One old live row is enough to stop the classic CLEAR. Compaction then shrinks each op, and removes none.
- The gain is in what tablets download and apply. Over loopback, with a simulator that has no SQLite, that is a few
  milliseconds. A real tablet pays for each op and each byte.
- Leaving garbage out when reading costs the servers no CPU that shows in the wave. Ingest overlapped here, and was 4%
  below the baseline's at `3e785ff`, which differs in much else.
- MOVEs compress well, so the gap on the wire is smaller than the gap in ops.
- The 103 ms is one run in which the virtual CPUs waited 36 s for the host. The baseline's run before it waited 34 s and
  showed no such spike. One of the three runs of `3e785ff` had 82 ms too. That is two runs in six against none in six,
  and the cause is not known.
- Memory also fell by more than half between the two, but that is [huge pages](../decisions/load/memory-and-huge-pages.md), not the scheme.

## Again at `90621bc`

That commit's simulator drove both builds. It sends `streams`, as stock SDKs do, to which only the newer server answers
with terse lines. So a little of the gain is not the scheme's: amplification went from 1.08, 1.09 and 1.10 at `3e785ff`
to 1.07, 1.06 and 1.08, and the wave from 248 to 241 MB.

Ingest went from 160,000 (152,000–164,000) changes/s to 137,000 (131,000–146,000), while the baseline's went from 167,000 to
159,000. [Pausing for full packets](odd-shapes.md#after-the-row-index-the-lanes-and-full-packets) costs one node about as
much; it was not isolated on three. The spike in commit to tablet p99 did not recur in three runs.

## Again at `a1fcfa6`

Two changes to the cluster later, with `--only ingest,wave`. The amplification and the bytes on the wire were as before. The wave's
p99 was higher for both builds. The shorter run leaves out the phases that come before it, and we did not look further.

| Three runs each | `baseline` | `a1fcfa6` |
| --- | --- | --- |
| Wave p50, ms | 7.9; 8.9; 8.2 | 6.0; 5.8; 5.8 |
| Wave p99, ms | 39.7; 40.7; 41.0 | 36.6; 31.6; 31.1 |
| Ingest, 1,000 changes/s | 139; 148; 166 | 137; 129; 146 |
| Servers' CPU for that backlog, s | 74.5; 72.2; 68.6 | 61.5; 61.5; 57.5 |
