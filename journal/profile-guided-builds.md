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

## The choice

Releases do without a profile until its gain has been timed on a quiet machine. It triples the time of a release's build, and needs Postgres there.
