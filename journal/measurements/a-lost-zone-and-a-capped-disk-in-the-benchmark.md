# A lost zone and a capped disk in the benchmark

## The problem

Two figures of 0.4.1 were better than what users would see.

- Every benchmark had *killed* nodes, and `outage_p99_ms` ran from when a tablet noticed. A real zone falls silent. An experiment with a frozen replica showed 45 s from the fault, of which the benchmark would
  have reported the last 5.
- `grown` ran on an uncapped disk. The stalls of bulk jobs, 6 to 120 s on a default cloud volume, showed only on a fleet.

Work on both is coming, and it needs figures that one machine can repeat.

## Timing an outage from the fault

| Option | Against |
| --- | --- |
| From the last line that the tablet heard | A tablet of Fieldline hears something about every 2 s, and an idle one every 20. That gap would count as outage. |
| Ask which node each tablet is on | Behind a real balancer the tablet cannot know |
| **Give every tablet the time of the fault in advance.** Its first failure after that time starts an outage at the fault. | A failure with another cause is blamed on the fault. That errs on the safe side. |

The last also works for shards on many machines, which already share a clock: `wave --fault-at`.

An open stream may be a silent one, so `wait_connected` cannot end the run. The writer goes on until each tablet has verified a checkpoint at least a second after the fault.

## The balancer

The simulator has a small model of a balancer, and teaching it to cut streams would have been the least work. But the balancer's config *is* most of the fix for a silent zone, and a model would only have timed our
belief about HAProxy. So `zone` runs real HAProxy, with the manual's config or any other. It switches that to `mode tcp`, so that the nodes still pay for the handshakes. One HAProxy takes two files a stream, and a
process may have 20,000, so there is one for each 6,000 tablets.

That choice paid at once: see the row for `partition` below, which a model would not have shown.

## Partitions on loopback

A node's outgoing connections have ephemeral ports, so ports alone cannot cut it off. A namespace for each node would need addresses and certificates for each. Instead each node runs in a group of its own, and
nftables drops by `meta skgid`, and by port for what is sent to it. The nodes of the lost zone are cut off from each other too. The command refuses to run beside any interface but loopback that has carried a packet.

## What it shows on 0.4.1

15,000 tablets within 10 s on six two-core nodes, under 25,000 changes a second. The leader's zone is lost after 8 s. One run each, on a quiet 32-core machine. Each compared 306,000 rows with Postgres, and none differed.
The *cutting* config checks `/probes/liveness` with `inter 500ms fall 2 on-marked-down shutdown-sessions`, and does not steer by room. These are p99 seconds.

| Fault | HAProxy | Outages | Noticed | Back | The other tablets' wave | Commit to tablet |
| --- | --- | --- | --- | --- | --- | --- |
| `freeze` | The manual's | 5,052 | 42.2 | **47.2** | 0.70 | 1.2 |
| `freeze` | Cutting | 4,908 | 1.9 | 7.7 | 0.70 | 1.1 |
| `partition` | Cutting | 4,922 | 5.0 | **10.1** | 0.76 | 1.2 |
| `isolate` | The manual's | 4,311 | 4.6 | **9.8** | 0.70 | 1.0 |
| `kill`, on capped disks | The manual's | 4,120 | 0.2 | 6.5 | 0.34 | 2.8 |

- The first row agrees with the earlier experiment's 45 s.
- **Cutting is not enough for a partition.** The 5.0 s match `timeout connect 5s`: by reading, a tablet that HAProxy is still connecting to a dead node is not cut, and waits that out. A frozen node hides this, since its kernel accepts the connection.
- **An isolated node is slow to let go.** It passes every liveness check, so only the node itself can end its streams, and that took up to 4.6 s.

## The capped disk

| Option | Against |
| --- | --- |
| A blkio cgroup | In cgroup v1, reads and writes each get the whole cap, writes that are not synced escape it, and there is no latency |
| Delays inside the node's `Disk` trait | It would miss the page cache, write-back and the journal, and could time no earlier release |
| A FUSE file system that passes files through | It would cap calls, and not the requests that ext4 and read-ahead make of them |
| **ext4 on a loop device on one FUSE file, with one queue** | It needs root |

Measured through the mount on a busy machine: 125.2 MiB/s for both direct writes and direct reads, 3,001 random reads a second from 16 threads, and 1,342 from one.
The disk is served by a process of its own, since a process that waits for its own FUSE file cannot be killed. Discards are passed on, so a sparse image of 512 GB took 518 MB under a file of 500 MiB, and 6 MB once that was deleted.

`grown` used to stand in for a small machine by dropping a node's whole page cache now and then. On a slow disk that would dominate every figure, so `--capped` uses a memory cgroup.

**That found a fault on its first full run.** With 10 million rows the budget is 256 MB. The voter reached 293 MB in its first copy, and the kernel killed it. The known issues already say that the smallest budget can be
passed by a fifth, but on a machine of that size it means no first copy at all. Until that is mended, give `--memory-mb 512`.
