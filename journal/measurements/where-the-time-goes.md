# Where the time goes

## The questions

One machine plays one node's share over loopback. It cannot show the network's cost, the spread between slow and quick machines, or the voters' share.

1. When 300,000 tablets return within 30 s to twenty two-core nodes, what do the nodes spend their time on, and which are last?
2. When one zone of 27 such nodes is cut off at the peak, with the leader in it, how soon are its tablets back through HAProxy, and what do the others notice?

The p99 belongs to the slowest machines, and referrals move tablets between them, so a smaller fleet would answer neither.

## The machines

The build was 60b637a8. Each node was a two-core AMD EPYC virtual machine with a disk capped at 3,000 IOPS and 125 MiB/s, and 20,000 open files. A loop in Python took 0.52 to 1.35 s on them.
Their network is a tunnel that runs on the same two cores. The load is Fieldline at full size, with a whole night of 87 million changes, and under the [real conditions](../../docs/performance.md#a-fleet) but two:
the tablets that are *away* were only a twentieth of a night further behind, and no stock SDK took part. `bucketsync-fleet machine` ran beside each node, and `wave` gave each tablet's legs.

Every checksum held. Each whole run compared 2.98 million rows with Postgres, and none differed. In the second run of 30 s my script started the next writer too soon, so a fifth of that comparison was not made.

## 300,000 tablets within 30 s, on twenty nodes

| | Three runs | The limit |
| --- | --- | --- |
| Tablets finished a second | 7,480; 7,600; 7,040 | About 24,000 |
| The last tablet was done after, s | 46.4; 50.9; 55.6 | 30, when the last is due |
| Half of the nodes had finished after, s | 38.0; 37.5; 45.4 | |
| Nine in ten had, s | 45.4; 45.1; 55.3 | |
| The long tail, from there to the last, s | 1.0; 5.8; 0.3 | |
| Half of the tablets were done after, s | 19.7; 20.4; 20.7 | 15 |
| Nine in ten were, s | 35.7; 35.1; 37.0 | 27 |
| **The typical tablet waited, s** | 3.6; 4.1; 4.3 | 0.01 |
| of which for its session, and downloading | 3.5 and 0.003 in the first run | |
| **The p99, s** | **15.7; 18.6; 22.7** | The target is 2 |
| The slowest 1%, first run: referrals, waiting for a session, downloading, s | 1.9, 14.7, 0.003 | |
| Commit to tablet p99, s | 1.6; 1.5; 1.6 | |
| **A replica's two cores,** until nine tablets in ten were done | | |
| Computing: catching tablets up | 0.47; 0.47; 0.46 | |
| Computing: handshakes, requests and live updates | 0.35; 0.35; 0.34 | |
| Computing: the log and the store | 0.13; 0.14; 0.13 | |
| Sending: the tunnel and the kernel, outside the process | 0.58; 0.59; 0.56 | |
| Waiting for the host, which had taken the core | 0.23; 0.23; 0.25 | |
| Idle, with a read outstanding | 0.02; 0.02; 0.03 | |
| Idle | 0.21; 0.20; 0.22 | |
| The disk was busy for | 17% of the time, at 920 to 990 reads and 40 MB a second | |

**How the limit is counted.** A cold tablet's [floor](one-nodes-share.md#the-floors) is 420 µs on the machine where the server takes 990. Here the server took 1,980 with no writes, so I doubled the floor to 840.
A fit of the tunnel's cores against its traffic on three quick nodes gave 7 to 8.5 ms a megabyte and 5 to 12 µs a packet, which is 600 µs for a tablet's 70 kB. The leader takes two cores, and live updates and
changes three more at their floors. That leaves 35 cores for 1,440 µs a tablet. It assumes that the host takes nothing. We are at 3.3 times that limit.

**The machines were busy, so each must be given less to do.** Waiting for the disk or for each other is next to nothing. Only half of a core's time is the process's own, and what it sends decides the rest.
So on such machines a cheaper compression that sends a quarter more bytes would lose.

**The last were the slow machines.** In the first run:

| Replica | Tablets | Their p99, s | Idle cores | Finished after, s |
| --- | --- | --- | --- | --- |
| The quickest | 16,646 | 0.7 | 0.72 | 30.7 |
| The next | 16,397 | 1.0 | 0.44 | 30.7 |
| The last but one | 12,807 | 15.9 | 0.11 | 45.1 |
| The last | 12,952 | 16.2 | 0.10 | 46.4 |

A machine's speed changes with its neighbours, so the loop in Python, 25 minutes earlier, foretold nothing: it took 1.12 s on the quickest and 0.52 on the last.
Twelve of the nineteen nodes that served had 16,100 to 16,800 tablets, so I first took that for their limit on streams. That is 18,500.
It is only an even share of what was not referred: past capacity, [referrals are rationed](../../docs/overload.md#what-a-node-does), and a balancer that picks at random left the slow nodes about 13,000 each. As those connected, handshakes and live updates took more and more of a slow node:
in one, catching up fell from 0.5 cores to 0.2 by the wave's end.

## What else was run

One run each.

| Run | Wave p50; p99, s | Finished a second | Commit p99, s | Shows |
| --- | --- | --- | --- | --- |
| Within 60 s | 0.13; 0.98 | All 5,000 | 0.47 | Within capacity a tablet spends 126 of its 130 ms before the response's headers, on a round trip of 2 ms |
| Within 30 s, and the balancer probes `/probes/room` | 4.9; 11.1 | 7,930 | 1.5 | Even work halves the p99. The quickest node then fills to its limit, and the others finish within 8 s of each other. |
| Within 30 s, with 100 changes a second | 1.2; 8.1 | 9,010 | | Free live updates would not be enough. The cold tablet itself must get cheaper. |

I had expected the disks to show, and they did not.

## A zone is cut off at the peak

27 nodes in three zones took the wave of 60 s, and after 45 s the leader's zone lost all of its packets. Each simulator's machine ran two HAProxies with deploy/haproxy.cfg, in `mode tcp`.

| p99, s from the fault | First run | Second run | Target |
| --- | --- | --- | --- |
| The zone's tablets noticed | 2.0 to 2.5 | 2.1 | |
| They were back | 27.8 to 29.5 | 27.7 | 9 |
| The other tablets' wave | 15.4 to 17.0 | 14.7 | 2 |
| Commit to tablet | 2.8 | 2.0 | |

**These leave out five shards of 24 in each run.** With them, the first run's tablets were back in 68 s, and in the second they had not ended when I stopped them. Their HAProxies timed out on nodes that
the others found sound, and cut those streams too. It was mostly the same machines, and raising HAProxy's priority did not help, so I suspect those machines' tunnels. I have not shown it. The lesson holds anyway:
a balancer that is itself starved for 2 s cuts every stream that it has. The next run needs balancers on machines of their own. 48 of them also cost each node 0.1 cores in checks.

**The wait is capacity.** Seventeen serving nodes owed 73,000 reconnects in one instant, and 75,000 more cold tablets within 15 s, and were full for 30 s. To be back within 9 s, the reconnects must take 2 s, or 470 µs each of
the whole machine's time with nothing else running. Their floor here is about 440 before the tunnel. So no build meets both targets on 27 of these machines. Serving the reconnects first would only move the wait to the others.

All of this took 106 core-hours, of which the night took 45.

## Asked again

Since then a tablet's reads have become cheaper, and a node counts as busy only by its cores' real use. The second changes how many packets a busy node and the leader send, which loopback cannot price.
So: on the same twenty machines, how do 0.4.1 and this build compare within 30 s, and does the leader keep up?

These were twenty other machines, and slower ones. 0.4.1 prepared the night and took three waves. The nodes were then upgraded to 806618d7, with no tablet connected, and the same tablets returned.
So the builds did not take turns. 0.4.1 improved from run to run, and its first was just after the night, so compare its last. Each run compared 2.98 million rows with Postgres, and none differed.

| 300,000 tablets within 30 s | 0.4.1 | 806618d7 | The limit |
| --- | --- | --- | --- |
| Tablets finished a second | 5,280; 6,190; 6,400 | 6,780; 7,220; 7,210 | About 24,000 |
| The last was done after, s | 70.3; 57.4; 52.7 | 50.9; 50.1; 47.4 | 30 |
| Half of the nodes had finished after, s | 46.4; 49.8; 45.1 | 43.3; 42.2; 39.8 | |
| Nine in ten had, s | 60.6; 57.4; 52.2 | 50.3; 45.4; 44.0 | |
| The long tail, s | 9.7; 0.0; 0.5 | 0.5; 4.7; 3.4 | |
| The typical tablet waited, s | 12.4; 8.3; 8.0 | 4.1; 4.1; 6.4 | 0.01 |
| **The p99, s** | **38.5; 26.2; 21.6** | **20.7; 18.1; 18.1** | The target is 2 |
| Commit to tablet p99, s | 1.6; 1.6; 1.5 | 1.5; 1.5; 1.4 | The target is 0.5 |
| **A replica's two cores,** until nine tablets in ten were done | | | |
| Computing: catching tablets up | 0.48; 0.50; 0.50 | 0.44; 0.45; 0.46 | |
| Computing: handshakes, requests and live updates | 0.32; 0.34; 0.33 | 0.36; 0.35; 0.36 | |
| Computing: the log and the store | 0.17; 0.15; 0.14 | 0.14; 0.14; 0.14 | |
| Sending, outside the process | 0.50; 0.54; 0.54 | 0.57; 0.57; 0.57 | |
| Waiting for the host | 0.32; 0.27; 0.25 | 0.29; 0.30; 0.30 | |
| Idle, or waiting for a read | 0.20; 0.22; 0.24 | 0.21; 0.19; 0.16 | |

**The fleet finishes about an eighth more than on 0.4.1,** and is still at 3.3 times the limit. Catching a tablet up takes a fifth less CPU, but that is a quarter of the machine. The leader kept up, with 0.4 cores idle.
The last nodes were again the slow ones, of which one lost 0.55 cores to its host. The herd's short hold on commits does not apply here, because live updates are a large part of these nodes' work.
One wave within 60 s had a p99 of 0.81 s, and its commits 0.40 s. With all connected after it, commits took 0.66 s, against 0.18 to 0.26 after the three others. I did not find why.

### One node's share, on a quiet machine

`share --only wave,herd` on a 32-core AMD EPYC, in turn, with 460,000 rows compared in each run.

| | 0.4.1 | b003deea | Target |
| --- | --- | --- | --- |
| Cold tablets a second | 1,521; 1,471; 1,341 | 1,574; 1,552; 1,596 | Twice as many |
| Commit to tablet p99 in the wave, ms | 115; 121; 110 | 41; 44; 45 | 50 |
| The same with all connected | 104; 109; 98 | 44; 48; 53 | 50 |
| The same in the herd | 1,335; 1,335; 1,335 | 240; 247; 239 | 500 |
| A live update, µs | 30.5; 32.7; 30.4 | 28.3; 30.9; 29.9 | 20 |
| A change on the leader, µs | 14.4; 16.5; 14.7 | 30.0; 17.1; 16.4 | 5% more at most |
| A change on a replica, µs | 3.6; 3.9; 3.2 | 4.8; 4.7; 4.0 | The same |
| Memory in the wave, MB | 490; 495; 496 | 480; 485; 489 | 500 |

The cold tablets gained 7% here, where [the changes to reading](../decisions/serving/a-tablets-reads-and-avx2.md) had gained a third in an earlier run that compared only replicas. A change costs more than on 0.4.1, though [three other pairs](../decisions/load/one-wait-for-a-commit.md) had them level. Neither gap was examined.

## What stands in the way

To finish 10,000 a second on the slower of these machines, a tablet's whole cost must fall by about a third. The process has half of each machine, so its own cost would have to fall by two thirds, to about its floor.
The other half follows bytes and packets: a tablet is 70 kB, in about 410 rows. The levers that are left are therefore fewer bytes, more nodes, or a balancer that probes for room.

The second fleet took 78 core-hours.
