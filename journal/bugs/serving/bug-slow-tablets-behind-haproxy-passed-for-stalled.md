# Behind the shipped HAProxy config, tablets that read steadily were dropped as stalled

**Found by** a tester of 0.5.0, who also proved the cause.

**How it showed.** Sixty tablets read a row of 10 MB at 30 kB/s. Seven or eight were dropped in 120 s, and lost what they had of the row.

**Cause.** The kernel's buffers at HAProxy grew to megabytes, and asked for more only at long intervals. A node sees progress only when its socket takes bytes.

**Fix.** The config bounds both buffers. The tester tried 64 kB for each. We kept 192 kB towards the client, which the kernel doubles, because that buffer also bounds the speed of a far tablet.

**Cost.** One tablet gets at most about 400 kB for each round trip. That is arithmetic, and was not timed.

**Test.** `haproxy_reads_only_a_little_ahead_of_a_tablet`. Before, 6.4 MB left the node for a tablet that read nothing.
