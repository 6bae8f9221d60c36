# Profile-guided builds

## The problem

The profiles of a node are flat, which suits profile-guided optimisation. [The first try](one-nodes-share.md#against-fd7b372) gained 11% in one run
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

## The choice

Releases do without a profile until its gain has been timed on a quiet machine. It triples the time of a release's build, and needs Postgres there.
