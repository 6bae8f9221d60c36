# The fleet of 0.5.1

## The questions

One machine cannot show the network's cost, the spread between slow and quick machines, or what many balancers do with that spread. [The fleet of 0.5.0](the-fleet-of-0-5-0.md) missed its targets in two cases.

1. When 300,000 tablets return to twenty two-core nodes within 30 s, what is the p99 behind a balancer that probes for room, and behind one that picks at random? How many tablets finish a second when they come within 20 s?
2. When the leader's zone of 27 such nodes is cut off at the peak, how soon are its tablets back through HAProxy, counting every balancer, and where does that time go?

This time 0.5.0 and the new build take turns on the same machines.

## The runs that chose the design

An earlier fleet of the same shape tried the changes, once each. Its raw results were lost, and **only these summaries survive.** No row was wrong.

| | The build | Lost zone: back, p50; p99, s | The others' p99, s | Commit p99, s | Within 30 s, probing: p99, s | Commit p99, s | Finished a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | The bug fixes, with 0.5.0's balancer. It was the first wave after a cold start. | 20; 66 | 19.7 | 3.3 | | | |
| B | Reconnects first, the new balancer, and no limit from the link's delay. Live updates are held as in 0.5.0. | 13.8; 21.0 | 12.4 | 1.8 | 4.49 | 1.39 | 9,294 |
| C | B, with a hold of up to 5 s, and waiting tablets are not moved | 12.1; 17.8 | 8.3 | 4.7 | 3.6 | 3.72 | 9,368 |
| E | A hold of 250 ms | | | | 5.14 | 0.66 | 8,949 |
| F | B, with a hold of 1.5 s, and waiting tablets are not moved | 12.9; 19.3 | 9.1 | 1.9 | 2.85 | 1.74 | 9,437 |

- Checks over TLS cost a balancer 0.7 of its two cores, and a node over 0.11.
- With no live updates, a node still finished only about 480 cold tablets a second. Each took six reads, which is near the disk's cap. First touches of pages were about 12% of the time, the tunnel took 0.6 cores, and the host 0.25.
- Quick nodes reached their limit of 18,500 streams, so the slowest node set the tail.
- A tablet's first connection makes a round trip to Postgres, to enrol, which spoils a first wave. Simulators on two cores were late in the wave of 30 s, which spoiled two runs.

```text
===== z1n new fd008bd3 27 zone 60 1799618437.8 0 shards 24 
  wave.p50=0.76 wave.p99=20.84 wave.max=34.08 wave.unfinished=0 wave.finished_per_s=4084.137 wave.finished_p50=30.54 wave.finished_p90=65.54 wave.finished_max=86.51 wave.servers_finished_p50=86.51 wave.servers_finished_p90=86.51 wave.servers_finished_max=86.51
  wave.commit_to_tablet_p50=0.52 wave.commit_to_tablet_p99=6.68 wave.refusals=847 wave.renewals=17070 wave.failures=71507 wave.resets=103368 wave.wire_mb=24021.513 wave.simulator_delay_p99=0.01 wave.simulator_cores=0.818 wave.spared_p99=20.32 wave.outage_noticed_p99=2.28 steady.commit_to_tablet_p99=0.24 steady.failures=0 writes.written_per_s=24982.278 writes.write_delay_p99=0.08 checked.rows_against_postgres=2984097 checked.wrong_answers=0
  lost tablets=68752 p50=14.48 p99=23.72 max=29.49 mean.noticing=1.84 mean.retry_waits=5.11 mean.failed_attempts=0.00 mean.referrals=0.00 mean.handshake=2.04 mean.queue=5.32 mean.download=0.00 slowest.noticing=2.55 slowest.retry_waits=5.14 slowest.failed_attempts=0.01 slowest.handshake=3.51 slowest.queue=12.93 slowest.download=0.00 attempts.refused_429=9 attempts.referred=43
  caught tablets=2800 p50=19.92 p99=29.10 max=34.08 mean.retry_waits=5.10 mean.failed_attempts=2.37 mean.referrals=0.28 mean.handshake=1.65 mean.queue=10.89 mean.download=0.00 slowest.retry_waits=5.30 slowest.failed_attempts=1.66 slowest.referrals=1.78 slowest.handshake=1.07 slowest.queue=20.17 slowest.download=0.00 attempts.refused_429=4 attempts.referred=289 attempts.connect_failed=2802 attempts.cut=1
  others tablets=80381 p50=10.88 p99=22.94 max=33.82 mean.retry_waits=0.05 mean.failed_attempts=0.01 mean.referrals=0.09 mean.handshake=0.48 mean.queue=10.18 mean.download=0.00 slowest.retry_waits=0.83 slowest.failed_attempts=0.09 slowest.referrals=0.51 slowest.handshake=1.32 slowest.queue=21.75 slowest.download=0.00 attempts.refused_429=786 attempts.referred=7487
  lost p99 by balancer machine min 22.9 median 23.8 max 24.4; lost counts [2831, 2834, 2837, 2847, 2849, 2849, 2853, 2856, 2857, 2857, 2860, 2860, 2868, 2870, 2873, 2874, 2875, 2876, 2880, 2880, 2880, 2881, 2901, 2904]
  survivors marked down 0 cut 0 by haproxies 0 on machines 0
  lb mean busy 0.99 stolen 0.16; max busy 1.27 stolen 0.76
  replicas 20-44 s catch=0.20 conn=0.26 log=0.15 ctl=0.03 send=0.44 stolen=0.14 iow=0.02 idle=0.77 reads=620 rmb=17.55 dbusy=0.12 txmb=16.48 tx=3924 busy=1.07
  replicas 52-62 s catch=0.29 conn=0.49 log=0.19 ctl=0.03 send=0.55 stolen=0.37 iow=0.02 idle=0.05 reads=812 rmb=30 dbusy=0.18 txmb=15.44 tx=5979 busy=1.55
  rss 589 726 streams [3429, 11318, 14275, 17233, 17451, 18495, 18811, 18814, 18819, 18823, 18834, 18844, 18877, 18886, 18894, 18912, 18939, 18983]
```

```text
===== z1o old 2c2c0f79 27 zone 60 1799618673.3 0 shards 24 error: the run did not finish: 75 of 12500 tablets verified no checkpoint within 120s; the last failure was: https://node63:7001: tls handshake eof

  wave.p50=2.95 wave.p99=76.02 wave.max=156.24 wave.unfinished=75 wave.finished_per_s=2709.765 wave.finished_p50=34.08 wave.finished_p90=96.47 wave.finished_max=180.36 wave.servers_finished_p50=101.19 wave.servers_finished_p90=157.29 wave.servers_finished_max=180.36
  wave.commit_to_tablet_p50=1.56 wave.commit_to_tablet_p99=9.37 wave.refusals=558 wave.renewals=62507 wave.failures=1158125 wave.resets=103335 wave.wire_mb=22623.886 wave.simulator_delay_p99=0.05 wave.simulator_cores=1.354 wave.spared_p99=33.82 wave.outage_noticed_p99=43.52 steady.failures=34412 writes.written_per_s=24984.556 writes.write_delay_p99=0.03 checked.rows_against_postgres=2858597 checked.wrong_answers=0
  lost tablets=58954 p50=39.32 p99=72.88 max=116.92 mean.noticing=6.73 mean.retry_waits=9.99 mean.failed_attempts=5.77 mean.referrals=0.31 mean.handshake=3.69 mean.queue=13.90 mean.download=0.00 slowest.noticing=17.01 slowest.retry_waits=27.73 slowest.failed_attempts=28.21 slowest.referrals=3.47 slowest.handshake=3.25 slowest.queue=0.50 slowest.download=0.00 attempts.refused_429=106 attempts.referred=3301 attempts.connect_failed=38908 attempts.cut=18278 attempts.timed_out=566
  caught tablets=65070 p50=45.88 p99=94.37 max=156.24 mean.retry_waits=16.36 mean.failed_attempts=18.17 mean.referrals=0.51 mean.handshake=3.67 mean.queue=7.51 mean.download=0.00 slowest.retry_waits=36.17 slowest.failed_attempts=56.93 slowest.referrals=5.57 slowest.handshake=7.99 slowest.queue=0.68 slowest.download=0.02 attempts.refused_429=216 attempts.referred=7230 attempts.connect_failed=169670 attempts.cut=41526 attempts.timed_out=314
  others tablets=48412 p50=18.74 p99=37.75 max=51.90 mean.referrals=0.16 mean.handshake=2.74 mean.queue=16.91 mean.download=0.00 slowest.referrals=3.72 slowest.handshake=8.27 slowest.queue=28.93 slowest.download=0.00 attempts.referred=1011
  lost p99 by balancer machine min 45.6 median 55.2 max 113.8; lost counts [41, 341, 470, 698, 698, 1138, 1595, 1962, 2115, 2135, 2403, 2681, 2694, 2717, 2717, 2729, 2732, 2737, 2749, 2787, 2871, 3487, 5690, 8767]
  survivors marked down 6246 cut 6246 by haproxies 34 on machines 17
  lb mean busy 1.41 stolen 0.26; max busy 1.57 stolen 0.57
  replicas 20-44 s catch=0.26 conn=0.35 log=0.13 ctl=0.11 send=0.53 stolen=0.21 iow=0.02 idle=0.39 reads=738 rmb=23 dbusy=0.12 txmb=15.02 tx=3838 busy=1.38
  replicas 52-62 s catch=0.17 conn=0.54 log=0.16 ctl=0.10 send=0.61 stolen=0.36 iow=0.00 idle=0.06 reads=456 rmb=11.43 dbusy=0.11 txmb=13.51 tx=5100 busy=1.58
  rss 487 792 streams [1759, 6516, 9448, 9971, 11482, 11782, 12631, 13135, 13178, 14552, 14782, 14842, 15013, 15296, 15465, 15871, 16637, 18746]
```

```text
===== z2n new fd008bd3 27 zone 60 1799618918.4 1 shards 24 
  wave.p50=0.17 wave.p99=16.19 wave.max=48.50 wave.unfinished=0 wave.finished_per_s=4239.643 wave.finished_p50=30.28 wave.finished_p90=63.18 wave.finished_max=84.41 wave.servers_finished_p50=82.84 wave.servers_finished_p90=82.84 wave.servers_finished_max=84.41
  wave.commit_to_tablet_p50=0.11 wave.commit_to_tablet_p99=3.23 wave.refusals=1178 wave.renewals=19171 wave.failures=70301 wave.resets=103199 wave.wire_mb=24208.631 wave.simulator_delay_p99=0.00 wave.simulator_cores=0.841 wave.spared_p99=15.53 wave.outage_noticed_p99=7.90 steady.commit_to_tablet_p99=0.54 steady.failures=0 writes.written_per_s=24992.055 writes.write_delay_p99=0.03 checked.rows_against_postgres=2984800 checked.wrong_answers=0
  lost tablets=69733 p50=13.17 p99=30.93 max=40.63 mean.noticing=2.22 mean.retry_waits=5.11 mean.failed_attempts=0.04 mean.referrals=0.13 mean.handshake=2.75 mean.queue=3.69 mean.download=0.00 slowest.noticing=3.56 slowest.retry_waits=5.71 slowest.failed_attempts=0.94 slowest.referrals=1.18 slowest.handshake=9.93 slowest.queue=11.05 slowest.download=0.00 attempts.refused_429=382 attempts.referred=1295 attempts.connect_failed=41
  caught tablets=524 p50=17.17 p99=46.40 max=48.50 mean.retry_waits=5.13 mean.failed_attempts=4.23 mean.referrals=0.39 mean.handshake=2.01 mean.queue=7.61 mean.download=0.02 slowest.retry_waits=5.00 slowest.failed_attempts=40.00 slowest.handshake=0.66 slowest.queue=0.79 slowest.download=0.00 attempts.refused_429=5 attempts.referred=55 attempts.connect_failed=509 attempts.cut=1 attempts.timed_out=17
  others tablets=76218 p50=6.78 p99=24.77 max=45.35 mean.retry_waits=0.05 mean.failed_attempts=0.03 mean.referrals=0.13 mean.handshake=0.74 mean.queue=5.57 mean.download=0.01 slowest.retry_waits=0.65 slowest.failed_attempts=0.68 slowest.referrals=0.67 slowest.handshake=5.46 slowest.queue=17.99 slowest.download=0.05 attempts.refused_429=791 attempts.referred=7100
  lost p99 by balancer machine min 29.2 median 30.5 max 37.0; lost counts [2682, 2879, 2893, 2901, 2901, 2905, 2906, 2906, 2906, 2909, 2909, 2910, 2913, 2914, 2916, 2917, 2918, 2923, 2923, 2933, 2935, 2935, 2944, 2955]
  survivors marked down 88 cut 0 by haproxies 0 on machines 0
  lb mean busy 1.09 stolen 0.14; max busy 1.24 stolen 0.71
  replicas 20-44 s catch=0.23 conn=0.30 log=0.16 ctl=0.03 send=0.50 stolen=0.16 iow=0.02 idle=0.60 reads=751 rmb=20 dbusy=0.13 txmb=17.81 tx=4439 busy=1.22
  replicas 52-62 s catch=0.30 conn=0.49 log=0.16 ctl=0.03 send=0.59 stolen=0.38 iow=0.01 idle=0.04 reads=877 rmb=31 dbusy=0.17 txmb=14.93 tx=5992 busy=1.57
  rss 563 787 streams [8140, 12638, 12833, 14352, 17171, 17444, 18653, 18691, 18767, 18790, 18826, 18848, 18862, 18900, 18906, 18932, 18974, 18984]
```

```text
===== z2o old 2c2c0f79 27 zone 60 1799619071.4 0 shards 24 error: the run did not finish: 123 of 12500 tablets verified no checkpoint within 120s; the last failure was: https://node63:7002: tls handshake eof

  wave.p50=1.14 wave.p99=90.70 wave.max=166.72 wave.unfinished=121 wave.finished_per_s=2712.472 wave.finished_p50=32.77 wave.finished_p90=92.27 wave.finished_max=181.40 wave.servers_finished_p50=94.37 wave.servers_finished_p90=157.29 wave.servers_finished_max=181.40
  wave.commit_to_tablet_p50=0.59 wave.commit_to_tablet_p99=2.44 wave.refusals=104 wave.renewals=81329 wave.failures=1184536 wave.resets=103147 wave.wire_mb=23090.608 wave.simulator_delay_p99=0.03 wave.simulator_cores=1.278 wave.spared_p99=23.72 wave.outage_noticed_p99=22.68 steady.failures=40170 writes.written_per_s=24989.254 writes.write_delay_p99=0.01 checked.rows_against_postgres=2859280 checked.wrong_answers=0
  lost tablets=64958 p50=37.22 p99=74.45 max=128.45 mean.noticing=5.59 mean.retry_waits=11.21 mean.failed_attempts=7.29 mean.referrals=0.23 mean.handshake=4.55 mean.queue=9.76 mean.download=0.00 slowest.noticing=7.63 slowest.retry_waits=29.71 slowest.failed_attempts=37.77 slowest.referrals=3.56 slowest.handshake=6.23 slowest.queue=0.52 slowest.download=0.00 attempts.refused_429=16 attempts.referred=2234 attempts.connect_failed=60349 attempts.cut=19240 attempts.timed_out=299
  caught tablets=59997 p50=42.21 p99=123.21 max=166.72 mean.retry_waits=15.80 mean.failed_attempts=19.08 mean.referrals=1.01 mean.handshake=4.32 mean.queue=5.79 mean.download=0.00 slowest.retry_waits=43.98 slowest.failed_attempts=68.83 slowest.referrals=9.76 slowest.handshake=9.87 slowest.queue=0.64 slowest.download=0.00 attempts.refused_429=23 attempts.referred=9401 attempts.connect_failed=147467 attempts.cut=40770 attempts.timed_out=866
  others tablets=43916 p50=13.37 p99=28.84 max=49.02 mean.referrals=0.05 mean.handshake=3.52 mean.queue=10.33 mean.download=0.00 slowest.referrals=1.53 slowest.handshake=7.59 slowest.queue=21.58 slowest.download=0.00 attempts.referred=596
  lost p99 by balancer machine min 31.6 median 48.6 max 125.8; lost counts [207, 243, 524, 556, 1255, 1314, 1545, 1781, 1906, 2266, 2391, 2638, 2764, 2898, 2901, 2924, 3029, 3069, 3713, 4146, 4280, 4334, 5025, 9249]
  survivors marked down 6660 cut 6660 by haproxies 40 on machines 21
  lb mean busy 1.46 stolen 0.28; max busy 1.59 stolen 0.63
  replicas 20-44 s catch=0.31 conn=0.39 log=0.13 ctl=0.11 send=0.56 stolen=0.28 iow=0.01 idle=0.20 reads=872 rmb=28 dbusy=0.15 txmb=16.33 tx=4097 busy=1.51
  replicas 52-62 s catch=0.20 conn=0.48 log=0.14 ctl=0.11 send=0.64 stolen=0.36 iow=0.01 idle=0.06 reads=520 rmb=14.33 dbusy=0.13 txmb=12.09 tx=5149 busy=1.57
  rss 505 775 streams [1669, 7358, 7830, 8177, 9990, 10357, 10612, 12238, 13268, 15373, 15554, 16830, 17324, 17698, 17760, 17809, 18499, 18645]
```

```text
===== z3n new fd008bd3 27 zone 60 1799619313.1 0 shards 24 
  wave.p50=0.29 wave.p99=17.17 wave.max=41.68 wave.unfinished=0 wave.finished_per_s=4370.059 wave.finished_p50=30.15 wave.finished_p90=62.13 wave.finished_max=88.08 wave.servers_finished_p50=87.56 wave.servers_finished_p90=87.56 wave.servers_finished_max=88.08
  wave.commit_to_tablet_p50=0.36 wave.commit_to_tablet_p99=3.24 wave.refusals=1871 wave.renewals=16932 wave.failures=74837 wave.resets=103037 wave.wire_mb=24764.148 wave.simulator_delay_p99=0.00 wave.simulator_cores=0.851 wave.spared_p99=16.58 wave.outage_noticed_p99=2.54 steady.commit_to_tablet_p99=1.09 steady.failures=0 writes.written_per_s=24978.489 writes.write_delay_p99=0.01 checked.rows_against_postgres=2985168 checked.wrong_answers=0
  lost tablets=73819 p50=13.04 p99=22.68 max=41.94 mean.noticing=1.95 mean.retry_waits=5.17 mean.failed_attempts=0.08 mean.referrals=0.05 mean.handshake=2.35 mean.queue=3.70 mean.download=0.00 slowest.noticing=2.08 slowest.retry_waits=6.10 slowest.failed_attempts=1.00 slowest.referrals=0.06 slowest.handshake=5.75 slowest.queue=7.71 slowest.download=0.00 attempts.refused_429=1189 attempts.referred=905 attempts.connect_failed=13
  caught tablets=1017 p50=16.78 p99=32.77 max=41.68 mean.retry_waits=5.09 mean.failed_attempts=0.96 mean.referrals=0.34 mean.handshake=1.04 mean.queue=9.87 mean.download=0.01 slowest.retry_waits=6.16 slowest.failed_attempts=1.55 slowest.referrals=2.05 slowest.handshake=0.60 slowest.queue=24.09 slowest.download=0.00 attempts.refused_429=10 attempts.referred=155 attempts.connect_failed=1019
  others tablets=75577 p50=3.90 p99=23.33 max=35.39 mean.retry_waits=0.04 mean.failed_attempts=0.01 mean.referrals=0.09 mean.handshake=0.42 mean.queue=4.91 mean.download=0.01 slowest.retry_waits=0.80 slowest.failed_attempts=0.27 slowest.referrals=0.21 slowest.handshake=0.35 slowest.queue=23.98 slowest.download=0.00 attempts.refused_429=658 attempts.referred=7788
  lost p99 by balancer machine min 22.0 median 22.7 max 23.1; lost counts [3037, 3044, 3053, 3057, 3059, 3061, 3063, 3063, 3066, 3070, 3071, 3072, 3074, 3079, 3081, 3084, 3084, 3084, 3087, 3095, 3095, 3104, 3114, 3122]
  survivors marked down 16 cut 0 by haproxies 0 on machines 0
  lb mean busy 1.08 stolen 0.11; max busy 1.29 stolen 0.61
  replicas 20-44 s catch=0.23 conn=0.29 log=0.14 ctl=0.03 send=0.49 stolen=0.15 iow=0.02 idle=0.64 reads=786 rmb=18.52 dbusy=0.12 txmb=18.63 tx=4218 busy=1.18
  replicas 52-62 s catch=0.32 conn=0.49 log=0.13 ctl=0.03 send=0.57 stolen=0.36 iow=0.01 idle=0.09 reads=1092 rmb=39 dbusy=0.17 txmb=17.14 tx=6599 busy=1.53
  rss 585 771 streams [2071, 12895, 16421, 16524, 17808, 17925, 18218, 18439, 18566, 18795, 18816, 18819, 18822, 18851, 18866, 18875, 18971, 18979]
```

```text
===== z3o old 2c2c0f79 27 zone 60 1799619467.6 0 shards 24 error: the run did not finish: 864 of 12500 tablets verified no checkpoint within 120s; the last failure was: https://node63:7002: tls handshake eof

  wave.p50=0.80 wave.p99=79.69 wave.max=160.43 wave.unfinished=843 wave.finished_per_s=2782.927 wave.finished_p50=31.72 wave.finished_p90=88.08 wave.finished_max=181.40 wave.servers_finished_p50=92.80 wave.servers_finished_p90=159.38 wave.servers_finished_max=181.40
  wave.commit_to_tablet_p50=0.81 wave.commit_to_tablet_p99=2.62 wave.refusals=340 wave.renewals=86720 wave.failures=1316081 wave.resets=102745 wave.wire_mb=23380.265 wave.simulator_delay_p99=0.05 wave.simulator_cores=1.424 wave.spared_p99=25.30 wave.outage_noticed_p99=17.17 steady.commit_to_tablet_p99=3.05 steady.failures=46976 writes.written_per_s=24990.136 writes.write_delay_p99=0.02 checked.rows_against_postgres=2859540 checked.wrong_answers=0
  lost tablets=64797 p50=31.33 p99=72.88 max=158.33 mean.noticing=4.62 mean.retry_waits=10.41 mean.failed_attempts=6.03 mean.referrals=0.23 mean.handshake=4.29 mean.queue=9.08 mean.download=0.00 slowest.noticing=5.69 slowest.retry_waits=32.66 slowest.failed_attempts=34.07 slowest.referrals=2.33 slowest.handshake=5.32 slowest.queue=0.52 slowest.download=0.00 attempts.refused_429=45 attempts.referred=2268 attempts.connect_failed=48794 attempts.cut=20137 attempts.timed_out=86
  caught tablets=52913 p50=40.63 p99=119.01 max=160.43 mean.retry_waits=17.42 mean.failed_attempts=16.99 mean.referrals=0.51 mean.handshake=4.06 mean.queue=5.38 mean.download=0.00 slowest.retry_waits=60.60 slowest.failed_attempts=50.03 slowest.referrals=7.48 slowest.handshake=11.49 slowest.queue=1.05 slowest.download=0.01 attempts.refused_429=85 attempts.referred=5656 attempts.connect_failed=144593 attempts.cut=38793 attempts.timed_out=105
  others tablets=45237 p50=11.93 p99=31.33 max=43.25 mean.retry_waits=0.00 mean.failed_attempts=0.00 mean.referrals=0.13 mean.handshake=3.08 mean.queue=9.59 mean.download=0.00 slowest.retry_waits=0.06 slowest.failed_attempts=0.00 slowest.referrals=2.87 slowest.handshake=10.66 slowest.queue=19.36 slowest.download=0.00 attempts.refused_429=7 attempts.referred=820
  lost p99 by balancer machine min 40.1 median 45.2 max 131.6; lost counts [222, 571, 825, 860, 1249, 1486, 1672, 1980, 2269, 2445, 2553, 2623, 3058, 3071, 3076, 3085, 3125, 3138, 3149, 3491, 3530, 3765, 3917, 9637]
  survivors marked down 6184 cut 6184 by haproxies 36 on machines 19
  lb mean busy 1.44 stolen 0.28; max busy 1.56 stolen 0.85
  replicas 20-44 s catch=0.31 conn=0.38 log=0.13 ctl=0.11 send=0.55 stolen=0.26 iow=0.02 idle=0.24 reads=922 rmb=29 dbusy=0.15 txmb=17.12 tx=4157 busy=1.48
  replicas 52-62 s catch=0.19 conn=0.50 log=0.14 ctl=0.10 send=0.64 stolen=0.38 iow=0.00 idle=0.04 reads=548 rmb=14.58 dbusy=0.12 txmb=13.59 tx=5582 busy=1.58
  rss 505 819 streams [912, 5481, 8994, 9138, 10017, 11291, 12025, 12104, 12602, 13354, 14121, 14162, 14251, 14305, 14844, 15509, 16034, 16886]
```

```text
===== p1n new fd008bd3 20 probe 1 1799619729 2 shards 24 
  wave.p50=4.23 wave.p99=9.50 wave.max=18.48 wave.unfinished=0 wave.finished_per_s=8869.479 wave.finished_p50=19.92 wave.finished_p90=31.98 wave.finished_max=36.44 wave.servers_finished_p50=34.08 wave.servers_finished_p90=35.65 wave.servers_finished_max=36.44
  wave.commit_to_tablet_p50=1.35 wave.commit_to_tablet_p99=2.21 wave.refusals=242 wave.renewals=15160 wave.failures=0 wave.resets=102864 wave.wire_mb=18869.447 wave.simulator_delay_p99=0.00 wave.simulator_cores=1.233 steady.failures=0 writes.written_per_s=24948.092 writes.write_delay_p99=0.01 checked.rows_against_postgres=2985099 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.02 wave.typical.opening=2.35 wave.typical.first_line=1.84 wave.typical.download=0.00 wave.slowest.earlier_attempts=1.49 wave.slowest.opening=3.55 wave.slowest.first_line=5.32 wave.slowest.download=0.00
  replicas 0-32 s catch=0.48 conn=0.44 log=0.12 ctl=0.01 send=0.52 stolen=0.31 iow=0.02 idle=0.09 reads=1861 rmb=46 dbusy=0.21 txmb=34 tx=4100 busy=1.57
  leader catch=0.00 conn=0.02 log=0.93 ctl=0.16 send=0.40 stolen=0.09 iow=0.11 idle=0.29 reads=574 rmb=93 dbusy=0.17 txmb=8.76 tx=1107 busy=1.51
  rss 498 691 streams [393, 10598, 10893, 11731, 13385, 14570, 15399, 15583, 16278, 16713, 17037, 17135, 17642, 17957, 18290, 18592, 18663, 18674, 18711, 18769]
```

```text
===== p1o old 2c2c0f79 20 probe 91 1799619812 0 shards 24 
  wave.p50=10.16 wave.p99=21.76 wave.max=39.58 wave.unfinished=0 wave.finished_per_s=6753.89 wave.finished_p50=27.39 wave.finished_p90=39.58 wave.finished_max=54.26 wave.servers_finished_p50=44.04 wave.servers_finished_p90=51.38 wave.servers_finished_max=54.26
  wave.commit_to_tablet_p50=0.16 wave.commit_to_tablet_p99=1.57 wave.refusals=5410 wave.renewals=23057 wave.failures=1121 wave.resets=102845 wave.wire_mb=21655.214 wave.simulator_delay_p99=0.00 wave.simulator_cores=1.096 wave.spared_p99=21.36 steady.commit_to_tablet_p99=0.16 steady.failures=0 writes.written_per_s=24986.49 writes.write_delay_p99=0.01 checked.rows_against_postgres=2985812 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.26 wave.typical.opening=2.49 wave.typical.first_line=7.37 wave.typical.download=0.00 wave.slowest.earlier_attempts=4.69 wave.slowest.opening=6.66 wave.slowest.first_line=14.14 wave.slowest.download=0.08
  replicas 0-40 s catch=0.42 conn=0.43 log=0.15 ctl=0.00 send=0.54 stolen=0.29 iow=0.02 idle=0.14 reads=1610 rmb=38 dbusy=0.19 txmb=33 tx=4783 busy=1.55
  leader catch=0.00 conn=0.01 log=0.51 ctl=0.03 send=0.52 stolen=0.04 iow=0.02 idle=0.86 reads=60 rmb=9.25 dbusy=0.04 txmb=11.09 tx=1198 busy=1.07
  rss 538 742 streams [359, 7021, 11311, 11755, 13350, 14373, 14706, 15708, 15872, 17184, 17199, 17983, 18638, 18642, 18672, 18685, 18689, 18783, 18822, 18823]
```

```text
===== p2n new fd008bd3 20 probe 30 1799620014 0 shards 24 
  wave.p50=5.44 wave.p99=20.32 wave.max=33.16 wave.unfinished=0 wave.finished_per_s=7376.675 wave.finished_p50=20.97 wave.finished_p90=35.39 wave.finished_max=53.74 wave.servers_finished_p50=41.68 wave.servers_finished_p90=47.71 wave.servers_finished_max=53.74
  wave.commit_to_tablet_p50=0.16 wave.commit_to_tablet_p99=2.23 wave.refusals=1168 wave.renewals=24223 wave.failures=538 wave.resets=102805 wave.wire_mb=21797.633 wave.simulator_delay_p99=0.00 wave.simulator_cores=1.113 wave.spared_p99=20.19 steady.commit_to_tablet_p99=0.41 steady.failures=0 writes.written_per_s=24978.347 writes.write_delay_p99=0.01 checked.rows_against_postgres=2983660 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.07 wave.typical.opening=2.46 wave.typical.first_line=2.91 wave.typical.download=0.00 wave.slowest.earlier_attempts=5.09 wave.slowest.opening=11.23 wave.slowest.first_line=6.54 wave.slowest.download=0.01
  replicas 0-35 s catch=0.45 conn=0.43 log=0.13 ctl=0.00 send=0.54 stolen=0.31 iow=0.05 idle=0.07 reads=1820 rmb=42 dbusy=0.23 txmb=33 tx=4672 busy=1.56
  leader catch=0.00 conn=0.01 log=0.53 ctl=0.05 send=0.54 stolen=0.02 iow=0.03 idle=0.82 reads=94 rmb=8.80 dbusy=0.05 txmb=11.81 tx=1166 busy=1.14
  rss 593 726 streams [359, 4465, 11474, 12453, 12479, 14827, 15344, 15623, 16992, 17515, 17528, 17970, 18643, 18656, 18657, 18667, 18682, 18703, 18716, 18822]
```

```text
===== p2o old 2c2c0f79 20 probe 30 1799620104 0 shards 24 
  wave.p50=7.50 wave.p99=15.60 wave.max=30.02 wave.unfinished=0 wave.finished_per_s=7439.951 wave.finished_p50=23.07 wave.finished_p90=36.44 wave.finished_max=46.40 wave.servers_finished_p50=38.01 wave.servers_finished_p90=45.61 wave.servers_finished_max=46.40
  wave.commit_to_tablet_p50=0.31 wave.commit_to_tablet_p99=1.65 wave.refusals=137 wave.renewals=23091 wave.failures=797 wave.resets=102582 wave.wire_mb=21144.42 wave.simulator_delay_p99=0.00 wave.simulator_cores=1.113 wave.spared_p99=15.60 steady.commit_to_tablet_p99=0.19 steady.failures=0 writes.written_per_s=24967.861 writes.write_delay_p99=0.01 checked.rows_against_postgres=2983803 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.07 wave.typical.opening=2.45 wave.typical.first_line=4.90 wave.typical.download=0.00 wave.slowest.earlier_attempts=1.19 wave.slowest.opening=4.08 wave.slowest.first_line=12.52 wave.slowest.download=0.00
  replicas 0-36 s catch=0.44 conn=0.44 log=0.14 ctl=0.00 send=0.54 stolen=0.28 iow=0.03 idle=0.12 reads=1774 rmb=41 dbusy=0.20 txmb=32 tx=4712 busy=1.56
  leader catch=0.00 conn=0.01 log=0.59 ctl=0.11 send=0.53 stolen=0.03 iow=0.14 idle=0.57 reads=508 rmb=57 dbusy=0.07 txmb=51 tx=2102 busy=1.25
  rss 531 714 streams [359, 6213, 11312, 12038, 12258, 14177, 14744, 16386, 16653, 17073, 17311, 18639, 18644, 18663, 18670, 18676, 18679, 18687, 18687, 18703]
```

```text
===== p3n new fd008bd3 20 probe 30 1799620207 0 shards 24 
  wave.p50=6.52 wave.p99=20.58 wave.max=34.60 wave.unfinished=0 wave.finished_per_s=7212.032 wave.finished_p50=22.41 wave.finished_p90=37.22 wave.finished_max=51.12 wave.servers_finished_p50=37.75 wave.servers_finished_p90=44.83 wave.servers_finished_max=51.12
  wave.commit_to_tablet_p50=0.13 wave.commit_to_tablet_p99=2.42 wave.refusals=4781 wave.renewals=22297 wave.failures=1106 wave.resets=102685 wave.wire_mb=21552.215 wave.simulator_delay_p99=0.00 wave.simulator_cores=0.976 wave.spared_p99=20.32 steady.commit_to_tablet_p99=0.18 steady.failures=0 writes.written_per_s=24959.703 writes.write_delay_p99=0.01 checked.rows_against_postgres=2982992 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.07 wave.typical.opening=2.49 wave.typical.first_line=3.95 wave.typical.download=0.00 wave.slowest.earlier_attempts=3.93 wave.slowest.opening=9.57 wave.slowest.first_line=9.20 wave.slowest.download=0.00
  replicas 0-37 s catch=0.42 conn=0.42 log=0.14 ctl=0.00 send=0.54 stolen=0.29 iow=0.02 idle=0.15 reads=1662 rmb=39 dbusy=0.19 txmb=32 tx=4762 busy=1.53
  leader catch=0.01 conn=0.02 log=0.53 ctl=0.04 send=0.54 stolen=0.00 iow=0.03 idle=0.84 reads=115 rmb=14.18 dbusy=0.05 txmb=11.48 tx=1205 busy=1.13
  rss 610 745 streams [550, 5368, 7999, 12475, 13017, 14308, 15107, 16068, 17001, 17368, 18649, 18655, 18691, 18697, 18726, 18729, 18741, 18789, 18816, 18823]
```

```text
===== p3o old 2c2c0f79 20 probe 30 1799620295 0 shards 24 
  wave.p50=4.88 wave.p99=11.86 wave.max=25.43 wave.unfinished=0 wave.finished_per_s=7991.994 wave.finished_p50=19.79 wave.finished_p90=34.60 wave.finished_max=44.04 wave.servers_finished_p50=36.96 wave.servers_finished_p90=43.52 wave.servers_finished_max=44.04
  wave.commit_to_tablet_p50=0.25 wave.commit_to_tablet_p99=1.89 wave.refusals=963 wave.renewals=16840 wave.failures=0 wave.resets=102481 wave.wire_mb=21055.43 wave.simulator_delay_p99=0.00 wave.simulator_cores=1.123 steady.commit_to_tablet_p99=0.14 steady.failures=0 writes.written_per_s=24973.523 writes.write_delay_p99=0.01 checked.rows_against_postgres=2983037 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.03 wave.typical.opening=2.23 wave.typical.first_line=2.56 wave.typical.download=0.00 wave.slowest.earlier_attempts=1.51 wave.slowest.opening=3.22 wave.slowest.first_line=8.60 wave.slowest.download=0.00
  replicas 0-35 s catch=0.46 conn=0.44 log=0.12 ctl=0.00 send=0.55 stolen=0.26 iow=0.03 idle=0.11 reads=1803 rmb=44 dbusy=0.20 txmb=34 tx=4891 busy=1.59
  leader catch=0.00 conn=0.01 log=0.55 ctl=0.05 send=0.56 stolen=0.02 iow=0.02 idle=0.79 reads=79 rmb=13.56 dbusy=0.05 txmb=10.80 tx=1230 busy=1.16
  rss 520 699 streams [359, 8916, 10458, 10824, 14218, 14283, 14940, 15786, 15842, 17018, 17083, 17317, 18640, 18649, 18663, 18667, 18674, 18719, 18722, 18796]
```

```text
===== p4n new fd008bd3 20 probe 30 1799620387 0 shards 24 
  wave.p50=3.57 wave.p99=11.53 wave.max=21.36 wave.unfinished=0 wave.finished_per_s=8252.124 wave.finished_p50=18.87 wave.finished_p90=33.42 wave.finished_max=39.85 wave.servers_finished_p50=36.70 wave.servers_finished_p90=38.80 wave.servers_finished_max=39.85
  wave.commit_to_tablet_p50=0.67 wave.commit_to_tablet_p99=2.64 wave.refusals=1341 wave.renewals=24989 wave.failures=112 wave.resets=102557 wave.wire_mb=20570.644 wave.simulator_delay_p99=0.00 wave.simulator_cores=1.166 wave.spared_p99=11.40 steady.commit_to_tablet_p99=0.14 steady.failures=0 writes.written_per_s=24962.838 writes.write_delay_p99=0.01 checked.rows_against_postgres=2983029 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.03 wave.typical.opening=2.29 wave.typical.first_line=1.26 wave.typical.download=0.00 wave.slowest.earlier_attempts=4.99 wave.slowest.opening=3.24 wave.slowest.first_line=5.94 wave.slowest.download=0.00
  replicas 0-33 s catch=0.46 conn=0.44 log=0.14 ctl=0.00 send=0.57 stolen=0.27 iow=0.02 idle=0.08 reads=1823 rmb=45 dbusy=0.19 txmb=35 tx=4891 busy=1.61
  leader catch=0.00 conn=0.01 log=0.52 ctl=0.05 send=0.54 stolen=0.01 iow=0.03 idle=0.85 reads=54 rmb=8.84 dbusy=0.04 txmb=11.79 tx=1227 busy=1.12
  rss 461 728 streams [359, 6721, 7286, 10258, 14732, 14996, 16091, 16478, 16749, 17371, 17640, 18281, 18649, 18650, 18678, 18694, 18695, 18728, 18744, 18762]
```

```text
===== p4o old 2c2c0f79 20 probe 30 1799620476 0 shards 24 
  wave.p50=9.31 wave.p99=15.86 wave.max=26.74 wave.unfinished=0 wave.finished_per_s=7246.918 wave.finished_p50=24.77 wave.finished_p90=38.01 wave.finished_max=46.92 wave.servers_finished_p50=40.11 wave.servers_finished_p90=45.61 wave.servers_finished_max=46.92
  wave.commit_to_tablet_p50=0.28 wave.commit_to_tablet_p99=1.47 wave.refusals=3283 wave.renewals=30347 wave.failures=471 wave.resets=102346 wave.wire_mb=21068.298 wave.simulator_delay_p99=0.01 wave.simulator_cores=1.106 wave.spared_p99=15.79 steady.commit_to_tablet_p99=0.15 steady.failures=0 writes.written_per_s=24979.378 writes.write_delay_p99=0.01 checked.rows_against_postgres=2982711 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.15 wave.typical.opening=2.39 wave.typical.first_line=6.78 wave.typical.download=0.00 wave.slowest.earlier_attempts=1.40 wave.slowest.opening=3.22 wave.slowest.first_line=12.22 wave.slowest.download=0.00
  replicas 0-38 s catch=0.41 conn=0.42 log=0.16 ctl=0.00 send=0.59 stolen=0.24 iow=0.02 idle=0.15 reads=1548 rmb=40 dbusy=0.18 txmb=35 tx=5003 busy=1.58
  leader catch=0.00 conn=0.01 log=0.52 ctl=0.04 send=0.54 stolen=0.01 iow=0.03 idle=0.85 reads=43 rmb=8.73 dbusy=0.05 txmb=10.95 tx=1209 busy=1.11
  rss 520 718 streams [359, 8892, 9425, 10525, 12500, 13642, 14428, 15939, 16159, 18003, 18480, 18643, 18648, 18651, 18651, 18669, 18703, 18707, 18724, 18824]
```

```text
===== r1n new fd008bd3 20 random 30 1799620597 0 shards 24 
  wave.p50=1.99 wave.p99=15.53 wave.max=24.77 wave.unfinished=0 wave.finished_per_s=8054.493 wave.finished_p50=18.74 wave.finished_p90=33.42 wave.finished_max=45.61 wave.servers_finished_p50=35.91 wave.servers_finished_p90=41.94 wave.servers_finished_max=45.61
  wave.commit_to_tablet_p50=0.17 wave.commit_to_tablet_p99=1.76 wave.refusals=0 wave.renewals=32160 wave.failures=0 wave.resets=102455 wave.wire_mb=21371.616 wave.simulator_delay_p99=0.02 wave.simulator_cores=1.137 steady.commit_to_tablet_p99=0.14 steady.failures=0 writes.written_per_s=24984.959 writes.write_delay_p99=0.01 checked.rows_against_postgres=2982320 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.05 wave.typical.opening=1.92 wave.typical.first_line=0.05 wave.typical.download=0.00 wave.slowest.earlier_attempts=1.36 wave.slowest.opening=7.09 wave.slowest.first_line=7.74 wave.slowest.download=0.00
  replicas 0-33 s catch=0.46 conn=0.43 log=0.13 ctl=0.00 send=0.58 stolen=0.28 iow=0.02 idle=0.10 reads=1774 rmb=44 dbusy=0.19 txmb=33 tx=4680 busy=1.61
  leader catch=0.01 conn=0.31 log=0.49 ctl=0.03 send=0.62 stolen=0.07 iow=0.01 idle=0.48 reads=43 rmb=4.10 dbusy=0.04 txmb=13.18 tx=3141 busy=1.45
  rss 509 671 streams [495, 9299, 14865, 14968, 15218, 15684, 16008, 16403, 16755, 16785, 16869, 16888, 16899, 16924, 16994, 17016, 17044, 17080, 17112, 17130]
```

```text
===== r1o old 2c2c0f79 20 random 30 1799620707 0 shards 24 
  wave.p50=4.52 wave.p99=17.17 wave.max=29.88 wave.unfinished=0 wave.finished_per_s=7590.738 wave.finished_p50=20.97 wave.finished_p90=35.65 wave.finished_max=45.88 wave.servers_finished_p50=38.01 wave.servers_finished_p90=45.88 wave.servers_finished_max=45.88
  wave.commit_to_tablet_p50=0.20 wave.commit_to_tablet_p99=1.42 wave.refusals=0 wave.renewals=26360 wave.failures=0 wave.resets=102270 wave.wire_mb=21330.64 wave.simulator_delay_p99=0.01 wave.simulator_cores=1.158 steady.commit_to_tablet_p99=0.12 steady.failures=0 writes.written_per_s=24985.889 writes.write_delay_p99=0.01 checked.rows_against_postgres=2982212 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.03 wave.typical.opening=2.16 wave.typical.first_line=2.32 wave.typical.download=0.00 wave.slowest.earlier_attempts=0.48 wave.slowest.opening=2.44 wave.slowest.first_line=14.64 wave.slowest.download=0.00
  replicas 0-36 s catch=0.45 conn=0.43 log=0.13 ctl=0.00 send=0.56 stolen=0.23 iow=0.03 idle=0.16 reads=1663 rmb=43 dbusy=0.19 txmb=32 tx=4672 busy=1.58
  leader catch=0.00 conn=0.27 log=0.55 ctl=0.03 send=0.57 stolen=0.09 iow=0.01 idle=0.45 reads=60 rmb=8.03 dbusy=0.06 txmb=12.60 tx=2906 busy=1.42
  rss 544 669 streams [359, 11735, 12276, 16141, 16382, 16499, 16527, 16556, 16581, 16584, 16605, 16611, 16613, 16633, 16645, 16669, 16690, 16703, 16739, 16826]
```

```text
===== t1n new fd008bd3 20 probe 20 1799620831 0 shards 24 
  wave.p50=12.52 wave.p99=18.87 wave.max=29.62 wave.unfinished=0 wave.finished_per_s=9015.039 wave.finished_p50=23.59 wave.finished_p90=31.33 wave.finished_max=40.89 wave.servers_finished_p50=35.91 wave.servers_finished_p90=37.49 wave.servers_finished_max=40.89
  wave.commit_to_tablet_p50=0.23 wave.commit_to_tablet_p99=1.71 wave.refusals=1523 wave.renewals=8620 wave.failures=2282 wave.resets=102352 wave.wire_mb=20495.092 wave.simulator_delay_p99=0.01 wave.simulator_cores=1.172 wave.spared_p99=18.87 steady.commit_to_tablet_p99=0.19 steady.failures=0 writes.written_per_s=24962.905 writes.write_delay_p99=0.01 checked.rows_against_postgres=2982063 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.07 wave.typical.opening=3.11 wave.typical.first_line=9.46 wave.typical.download=0.00 wave.slowest.earlier_attempts=4.07 wave.slowest.opening=3.72 wave.slowest.first_line=11.79 wave.slowest.download=0.00
  replicas 0-31 s catch=0.48 conn=0.44 log=0.14 ctl=0.00 send=0.53 stolen=0.30 iow=0.02 idle=0.07 reads=1938 rmb=49 dbusy=0.20 txmb=34 tx=4549 busy=1.60
  leader catch=0.00 conn=0.05 log=0.56 ctl=0.03 send=0.58 stolen=0.05 iow=0.02 idle=0.69 reads=60 rmb=11.71 dbusy=0.05 txmb=11.22 tx=1405 busy=1.23
  rss 535 816 streams [448, 10211, 11042, 12194, 13785, 14583, 15189, 15377, 15544, 16927, 17007, 17139, 17305, 17792, 18140, 18636, 18762, 18772, 18777, 18799]
```

```text
===== t1o old 2c2c0f79 20 probe 20 1799620950 0 shards 24 
  wave.p50=12.58 wave.p99=25.17 wave.max=43.52 wave.unfinished=0 wave.finished_per_s=8377.983 wave.finished_p50=23.59 wave.finished_p90=32.24 wave.finished_max=46.66 wave.servers_finished_p50=38.01 wave.servers_finished_p90=39.85 wave.servers_finished_max=46.66
  wave.commit_to_tablet_p50=0.10 wave.commit_to_tablet_p99=1.35 wave.refusals=2236 wave.renewals=13955 wave.failures=478 wave.resets=102157 wave.wire_mb=21475.272 wave.simulator_delay_p99=0.01 wave.simulator_cores=1.041 wave.spared_p99=25.17 steady.commit_to_tablet_p99=0.17 steady.failures=0 writes.written_per_s=24975.012 writes.write_delay_p99=0.01 checked.rows_against_postgres=2982011 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.11 wave.typical.opening=2.64 wave.typical.first_line=9.80 wave.typical.download=0.00 wave.slowest.earlier_attempts=1.84 wave.slowest.opening=6.21 wave.slowest.first_line=17.16 wave.slowest.download=0.98
  replicas 0-32 s catch=0.47 conn=0.43 log=0.13 ctl=0.00 send=0.53 stolen=0.26 iow=0.02 idle=0.14 reads=1883 rmb=48 dbusy=0.20 txmb=35 tx=4876 busy=1.57
  leader catch=0.00 conn=0.06 log=0.56 ctl=0.02 send=0.55 stolen=0.05 iow=0.03 idle=0.73 reads=110 rmb=6.60 dbusy=0.05 txmb=11.19 tx=1454 busy=1.19
  rss 552 757 streams [413, 10382, 10904, 13464, 13985, 14342, 15507, 15696, 16107, 16201, 16202, 16228, 17217, 17402, 18628, 18669, 18701, 18745, 18810, 18811]
```

```text
===== p5o old 2c2c0f79 20 probe 30 1799621055 0 shards 24 
  wave.p50=4.26 wave.p99=10.55 wave.max=18.61 wave.unfinished=0 wave.finished_per_s=8327.181 wave.finished_p50=19.27 wave.finished_p90=33.16 wave.finished_max=38.54 wave.servers_finished_p50=36.18 wave.servers_finished_p90=37.49 wave.servers_finished_max=38.54
  wave.commit_to_tablet_p50=0.36 wave.commit_to_tablet_p99=1.63 wave.refusals=46 wave.renewals=15271 wave.failures=0 wave.resets=102041 wave.wire_mb=20545.714 wave.simulator_delay_p99=0.01 wave.simulator_cores=1.198 steady.commit_to_tablet_p99=0.15 steady.failures=0 writes.written_per_s=24971.989 writes.write_delay_p99=0.01 checked.rows_against_postgres=2982849 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.01 wave.typical.opening=2.17 wave.typical.first_line=2.04 wave.typical.download=0.00 wave.slowest.earlier_attempts=4.02 wave.slowest.opening=3.19 wave.slowest.first_line=5.14 wave.slowest.download=0.00
  replicas 0-33 s catch=0.45 conn=0.43 log=0.13 ctl=0.00 send=0.55 stolen=0.29 iow=0.02 idle=0.12 reads=1754 rmb=46 dbusy=0.20 txmb=34 tx=4731 busy=1.58
  leader catch=0.00 conn=0.01 log=0.51 ctl=0.02 send=0.54 stolen=0.01 iow=0.02 idle=0.89 reads=32 rmb=7.58 dbusy=0.04 txmb=10.86 tx=1210 busy=1.08
  rss 437 700 streams [361, 7603, 9991, 10188, 13087, 15520, 15947, 16446, 16446, 16992, 17673, 17744, 17911, 18396, 18634, 18648, 18649, 18661, 18711, 18753]
```

```text
===== p5n new fd008bd3 20 probe 30 1799621145 0 shards 24 
  wave.p50=3.18 wave.p99=8.52 wave.max=13.63 wave.unfinished=0 wave.finished_per_s=8367.348 wave.finished_p50=18.22 wave.finished_p90=32.77 wave.finished_max=39.32 wave.servers_finished_p50=36.70 wave.servers_finished_p90=38.80 wave.servers_finished_max=39.32
  wave.commit_to_tablet_p50=0.53 wave.commit_to_tablet_p99=2.61 wave.refusals=715 wave.renewals=16067 wave.failures=471 wave.resets=102229 wave.wire_mb=20624.824 wave.simulator_delay_p99=0.00 wave.simulator_cores=1.205 wave.spared_p99=8.52 steady.commit_to_tablet_p99=0.13 steady.failures=0 writes.written_per_s=24957.841 writes.write_delay_p99=0.01 checked.rows_against_postgres=2982675 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.02 wave.typical.opening=2.25 wave.typical.first_line=0.87 wave.typical.download=0.00 wave.slowest.earlier_attempts=0.56 wave.slowest.opening=3.10 wave.slowest.first_line=5.08 wave.slowest.download=0.00
  replicas 0-33 s catch=0.48 conn=0.43 log=0.13 ctl=0.00 send=0.53 stolen=0.32 iow=0.02 idle=0.08 reads=1775 rmb=45 dbusy=0.21 txmb=34 tx=4633 busy=1.57
  leader catch=0.00 conn=0.01 log=0.54 ctl=0.04 send=0.53 stolen=0.02 iow=0.03 idle=0.82 reads=76 rmb=11.81 dbusy=0.05 txmb=10.83 tx=1240 busy=1.13
  rss 475 708 streams [359, 8711, 12033, 12483, 12854, 15610, 15632, 15699, 16081, 16294, 16620, 16930, 17483, 17572, 18575, 18627, 18643, 18645, 18672, 18808]
```

```text
===== p6o old 2c2c0f79 20 probe 30 1799621261 0 shards 24 
  wave.p50=3.96 wave.p99=10.55 wave.max=16.58 wave.unfinished=0 wave.finished_per_s=8107.991 wave.finished_p50=18.87 wave.finished_p90=34.08 wave.finished_max=41.16 wave.servers_finished_p50=36.44 wave.servers_finished_p90=38.27 wave.servers_finished_max=41.16
  wave.commit_to_tablet_p50=0.34 wave.commit_to_tablet_p99=1.71 wave.refusals=206 wave.renewals=18530 wave.failures=80 wave.resets=101939 wave.wire_mb=20896.126 wave.simulator_delay_p99=0.00 wave.simulator_cores=1.135 wave.spared_p99=10.55 steady.commit_to_tablet_p99=0.16 steady.failures=0 writes.written_per_s=24971.664 writes.write_delay_p99=0.01 checked.rows_against_postgres=2981947 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.01 wave.typical.opening=2.21 wave.typical.first_line=1.74 wave.typical.download=0.00 wave.slowest.earlier_attempts=0.49 wave.slowest.opening=3.04 wave.slowest.first_line=7.76 wave.slowest.download=0.00
  replicas 0-34 s catch=0.45 conn=0.43 log=0.14 ctl=0.00 send=0.55 stolen=0.28 iow=0.02 idle=0.12 reads=1658 rmb=45 dbusy=0.20 txmb=32 tx=4696 busy=1.58
  leader catch=0.00 conn=0.05 log=0.54 ctl=0.03 send=0.55 stolen=0.02 iow=0.02 idle=0.79 reads=49 rmb=11.67 dbusy=0.05 txmb=11.15 tx=1421 busy=1.17
  rss 477 709 streams [432, 9780, 12031, 13244, 13826, 14593, 14657, 15310, 15487, 16318, 16480, 16727, 17527, 18059, 18630, 18645, 18664, 18668, 18669, 18697]
```

```text
===== p6n new fd008bd3 20 probe 30 1799621348 0 shards 24 
  wave.p50=3.49 wave.p99=9.57 wave.max=17.30 wave.unfinished=0 wave.finished_per_s=8367.348 wave.finished_p50=18.48 wave.finished_p90=32.90 wave.finished_max=40.63 wave.servers_finished_p50=36.44 wave.servers_finished_p90=40.37 wave.servers_finished_max=40.63
  wave.commit_to_tablet_p50=0.65 wave.commit_to_tablet_p99=2.54 wave.refusals=260 wave.renewals=11406 wave.failures=0 wave.resets=102124 wave.wire_mb=20718.96 wave.simulator_delay_p99=0.00 wave.simulator_cores=1.149 steady.commit_to_tablet_p99=0.18 steady.failures=0 writes.written_per_s=24969.448 writes.write_delay_p99=0.01 checked.rows_against_postgres=2982297 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.02 wave.typical.opening=2.29 wave.typical.first_line=1.16 wave.typical.download=0.00 wave.slowest.earlier_attempts=0.45 wave.slowest.opening=2.83 wave.slowest.first_line=6.77 wave.slowest.download=0.00
  replicas 0-33 s catch=0.48 conn=0.43 log=0.12 ctl=0.00 send=0.53 stolen=0.32 iow=0.02 idle=0.07 reads=1728 rmb=45 dbusy=0.21 txmb=34 tx=4583 busy=1.57
  leader catch=0.00 conn=0.01 log=0.74 ctl=0.06 send=0.48 stolen=0.01 iow=0.05 idle=0.65 reads=94 rmb=14.48 dbusy=0.09 txmb=10.84 tx=1206 busy=1.29
  rss 536 713 streams [359, 10760, 11840, 13574, 13918, 13995, 15117, 15396, 15492, 15503, 16309, 17081, 17308, 17928, 18481, 18626, 18635, 18693, 18699, 18700]
```

```text
===== p7o old 2c2c0f79 20 probe 30 1799621436 0 shards 24 
  wave.p50=4.69 wave.p99=10.88 wave.max=21.50 wave.unfinished=0 wave.finished_per_s=8066.32 wave.finished_p50=20.05 wave.finished_p90=34.08 wave.finished_max=41.68 wave.servers_finished_p50=36.70 wave.servers_finished_p90=41.16 wave.servers_finished_max=41.68
  wave.commit_to_tablet_p50=0.34 wave.commit_to_tablet_p99=1.58 wave.refusals=0 wave.renewals=11258 wave.failures=0 wave.resets=101844 wave.wire_mb=20984.179 wave.simulator_delay_p99=0.00 wave.simulator_cores=1.138 steady.commit_to_tablet_p99=0.12 steady.failures=0 writes.written_per_s=24979.594 writes.write_delay_p99=0.01 checked.rows_against_postgres=2979924 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.01 wave.typical.opening=2.26 wave.typical.first_line=2.40 wave.typical.download=0.00 wave.slowest.earlier_attempts=0.69 wave.slowest.opening=2.98 wave.slowest.first_line=8.13 wave.slowest.download=0.00
  replicas 0-34 s catch=0.45 conn=0.43 log=0.13 ctl=0.00 send=0.55 stolen=0.28 iow=0.02 idle=0.14 reads=1672 rmb=44 dbusy=0.20 txmb=32 tx=4679 busy=1.56
  leader catch=0.00 conn=0.01 log=0.57 ctl=0.05 send=0.56 stolen=0.01 iow=0.03 idle=0.76 reads=46 rmb=14.11 dbusy=0.06 txmb=10.84 tx=1297 busy=1.19
  rss 484 711 streams [359, 9706, 10401, 13817, 14395, 14466, 15181, 15312, 16108, 16332, 16363, 17261, 17611, 17783, 18120, 18255, 18694, 18705, 18738, 18861]
```

```text
===== p7n new fd008bd3 20 probe 30 1799621523 0 shards 24 
  wave.p50=2.69 wave.p99=8.09 wave.max=17.43 wave.unfinished=0 wave.finished_per_s=8483.651 wave.finished_p50=17.96 wave.finished_p90=32.37 wave.finished_max=41.68 wave.servers_finished_p50=35.91 wave.servers_finished_p90=37.22 wave.servers_finished_max=41.68
  wave.commit_to_tablet_p50=0.33 wave.commit_to_tablet_p99=2.52 wave.refusals=522 wave.renewals=18677 wave.failures=395 wave.resets=102040 wave.wire_mb=21020.995 wave.simulator_delay_p99=0.00 wave.simulator_cores=1.157 wave.spared_p99=8.09 steady.commit_to_tablet_p99=0.16 steady.failures=0 writes.written_per_s=24968.574 writes.write_delay_p99=0.01 checked.rows_against_postgres=2980635 checked.wrong_answers=0
  wave.typical.earlier_attempts=0.02 wave.typical.opening=2.20 wave.typical.first_line=0.50 wave.typical.download=0.00 wave.slowest.earlier_attempts=1.04 wave.slowest.opening=3.86 wave.slowest.first_line=4.55 wave.slowest.download=0.00
  replicas 0-32 s catch=0.47 conn=0.44 log=0.12 ctl=0.00 send=0.55 stolen=0.31 iow=0.02 idle=0.08 reads=1743 rmb=46 dbusy=0.20 txmb=34 tx=4645 busy=1.58
  leader catch=0.00 conn=0.01 log=0.51 ctl=0.05 send=0.56 stolen=0.00 iow=0.02 idle=0.83 reads=9.97 rmb=2.18 dbusy=0.04 txmb=10.86 tx=1256 busy=1.13
  rss 541 691 streams [359, 11710, 12071, 12390, 12498, 13059, 15511, 15771, 16150, 16278, 16500, 17074, 17843, 17877, 17946, 18604, 18641, 18653, 18694, 18712]
```
