# Profile-guided builds

## The problem

The profiles of a node are flat, which suits profile-guided optimisation. [The first try](../../measurements/one-nodes-share.md#against-fd7b372) gained 11% in one run
and lost 15% in another, with a profile of a replica alone from two commits earlier.

## What is built

`scripts/train` builds an instrumented program, and plays a small wave and three scenarios against it, on a seed that no figure uses. Every node
adds to the profile, so it covers the first copy, the leader, followers and serving. `PROFILE=FILE scripts/release` then builds with it.

A profile names functions by their symbols, and Cargo's settings can change those. The earlier scripts trained and released with different
settings, which may be why they showed nothing. Both now build through one function. The merge needs an `llvm-profdata` of the compiler's own LLVM,
which Debian's is not.

## Measured

`share --only wave --cores 1 --tablets 1000 --rate 15000 --seconds 12` on seeds 21 to 23. The two builds ran side by side, and swapped cores each time.
Each replica had a core to itself, but the voters shared theirs with other work, at a load average of 65 to 80. The build with the profile is static. The other is
not, and is of a commit a few minutes older. No run found a wrong row.

| µs of CPU | Without | With a profile |
| --- | --- | --- |
| A change on the leader | 15.2; 15.4; 16.4 | 12.8; 12.2; 15.2 |
| A change on a replica | 4.93; 5.64; 5.38 | 5.30; 4.44; 4.19 |
| A live update | 27.4; 26.0; 25.4 | 22.5; 29.6; 25.8 |

The leader gained 7 to 21% in each pair. A replica's writes gained a fifth in two pairs and lost 8% in the third. Serving shows nothing above the noise.

## On a quiet machine

Both builds are static and of 3a8d3005, so only the profile differs. They took turns at `share --only wave,herd --seed 404`, on a 32-core AMD EPYC virtual machine that ran nothing else. Its
host did: the floors, which are fixed loops, moved by up to half between runs. No run found a wrong row.

| | Without | With a profile |
| --- | --- | --- |
| Seconds that the machine waited for its host's CPUs | 0.8; 21; 132 | 0.6; 17; 1.1 |
| A change on the leader, µs | 13.7; 15.1; 20.3 | 11.5; 14.0; 11.2 |
| First copy, s | 11.6; 11.9; 14.1 | 9.5; 10.4; 10.2 |
| A change on a replica, µs | 3.21; 4.13; 5.85 | 3.05; 4.17; 2.85 |
| A live update, µs | 30.2; 36.0; 31.0 | 30.9; 29.9; 30.8 |
| Cold tablets a second | 1,541; 1,365; 1,596 | 1,630; 1,259; 1,552 |
| The replica at the wave's end, millicores | 722; 780; 770 | 675; 765; 669 |
| Wave p99, ms | 58; 56; 61 | 50; 51; 51 |
| Commit to tablet p99, ms | 113; 115; 113 | 107; 109; 107 |

The third pair is no fair one. In the other two the leader gained 16 and 8%, and the first copy 18 and 13%. Live updates and the herd show nothing above the noise. Much of
their time is in the kernel and in cryptography, which a profile of our code does not reach.

## The choice

A profile stays optional. It does not raise the number of tablets that a node finishes, which is the main job. It triples the time of a release's build, and needs Postgres there. It is worth
that where the leader is the limit.
