# What compaction costs, and what it does not

## The problem

[The comparison with two releases](every-load-against-two-releases.md) left three figures unexplained. The hot bucket was compacted at
0.6 million ops/s, against a target of 2 million, and three other runs seemed to hang. An unrelated tablet waited 120 to 150 ms in
`encrypted-vault`. Commit p99 doubled during a large compaction. We blamed the disk for both waits, and were right about one.

Everything here ran on a shared 32-core virtual machine, at load averages of 15 to 130. So builds ran alternately or side by side.

## The hot bucket

**Nothing hangs.** The drill prints nothing until it has filled two replicas on one thread. That takes 160 to 170 s, in 5e751ae too, and the
three runs were stopped after 110. The 0.6 million came from a run at the lowest priority.

**Nothing has regressed since 5e751ae,** but 5e751ae was already three times slower than ad2855b's 7 million. A rewrite stripped at most
8 million ops, so 20 million took three merges. Each merge copies and proves every row that it has not yet stripped, and every marker.

Each build compacted the same store of 2,437 MB, in memory, with `bucketsync-drill alone STORE --compact`. Only 5e751ae had link-time optimisation.

| Build | Merges | Million ops/s | Peak MB |
| --- | --- | --- | --- |
| 5e751ae | 3 | 2.4, 2.2, 1.6 | 139 to 142 |
| 2e6716e | 3 | 1.7, 2.3, 1.8 | 137 to 145 |
| 2e6716e with a limit of 24 million | 1 | 5.2, 6.2, 4.1 | 425 |
| 2e6716e again, in turn with the next | 3 | 1.8, 2.0, 2.2 | 145 |
| **A limit of 16 million, with the room reserved at once** | 2 | 3.6, 3.4, 2.8 | 147 |

The third row proves the cause, but is far over the 256 MB allowed. It also shows the way out: 20 million victims are only 160 MB. The list
grew by doubling, and the allocator kept the outgrown ones. Reserved at once, twice the victims fit in the old peak. A small bucket does not pay for
the reservation: 2 million ops took 31 MB, against 38.

The cost is still quadratic past 16 million superseded ops in one bucket. Upkeep merges long before that, unless compaction was paused.

## The wait in `encrypted-vault` is the pace of a busy node

The wait shows when the node, Postgres and 1,000 tablets share four cores. In two such runs under `strace -T`, it was 116 and 120 ms while no sync
or unlink took as much as 20 ms. **So it is not the disk.** Two other runs did have syncs of 140 ms, which we did not trace further, and waits of 450.

The late updates come during the first sync. Its 1,000 downloads of ciphertext keep the cores full for long enough that the node counts itself
[short of CPU](../../docs/overload.md). It then spaces each tablet's updates 120 ms apart, and parks each write for up to 25. The unrelated tablet's row changes
every 100 ms, so each update is later than the last, until one is skipped. Neither release has that pace.

A trial build switched each part off. The four variants ran side by side, on four cores each, eleven times.

| The unrelated tablet's worst wait, ms | The two quietest rounds | Median of eleven |
| --- | --- | --- |
| 2e6716e | 139, 152 | 185 |
| With a gap of 20 ms | 43, 42 | 85 |
| With no pacing at all | 16, 17 | 49 |
| 5e751ae | 30, 30 | 58 |

We left it. The pace saves the packets that limit a fleet's wave, and 145 ms is well inside the 0.5 s that a node allows itself within capacity.
It buys nothing here, where the CPU goes to downloads. A gap that depends on live updates' share of the CPU might serve both, but it needs the full fleet to judge it.

## The wait during compaction is the unlink

```sh
strace -f --seccomp-bpf -Y -y -T -ttt -e trace=fdatasync,fsync,unlink -o trace \
  bucketsync-fleet bench --launch 1 --no-tls --shape global --only compaction --backlog 10000000 --rate 1000
```

In one run on eight cores, commit p99 was 35 ms before, 98 during and 37 after, while the p50 went only from 20 to 22. These are the log's syncs in the 30 s around the compaction:

| The log's sync overlaps | Syncs | p50, ms | Worst, ms |
| --- | --- | --- | --- |
| Neither | 3,237 | 1.1 | 8.8 |
| A run's sync | 234 | 1.3 | 10.7 |
| A run's unlink that takes 25 ms or more | 48 | 2.5 | 74 |

So writing runs a megabyte at a time works. But the two largest old runs took 267 and 256 ms to unlink, and the log waited meanwhile.
The file system is ext4 with `discard` and no journal, so we take that time to be the discard of the file's blocks. No other mount was tried.

A script shows the same without bucketsync. It syncs a page every 2 ms, while a file of 600 MB goes:

| How it goes | Takes, ms | Worst sync, ms |
| --- | --- | --- |
| It stays | | 4.5, 9.8, 3.2 |
| One unlink | 249, 210, 197 | 37, 43, 51 |
| Truncated 8 MB at a time, then unlinked | 267, 292, 313 | 8.0, 5.6, 6.6 |

**Truncating in steps is the cure.** But the store relies on a removed file staying readable. A reader keeps its version's runs open, a copy to a
peer pins them, and a run may have hard links. Truncating too early would make a sound store look damaged, so 0.3 went out without it.

The plan was to count every holder, and have the last pass the file to a thread. That would still miss another process, such as a backup. The kernel already knows: it
grants a write lease only on a file that has no other handle. So the flush opens the file, unlinks it, and truncates it 4 MB at a time only if no link is left and the lease is granted.
Otherwise it is freed at once when its last handle closes, as before. The log does not use this, since a crash can bring such a file back cut short, and only the store deletes
whatever its root does not name.

`bucketsync-fleet share --only compaction`, alternately on a quiet 32-core AMD EPYC with ext4 and `discard`. The newer build also [merges in segments](../decisions/store/merging-in-segments.md), which never split a bucket.

| | fd7b372 | Now |
| --- | --- | --- |
| Commit to tablet p99 during the compaction, ms | 55.3, 76.8, 71.2 | 30.1, 29.8, 30.5 |
| Over that before it | 1.90, 2.58, 2.45 | 1.00, 1.01, 1.02 |
