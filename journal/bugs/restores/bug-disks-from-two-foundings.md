# Disks from two foundings never start

**Open.** The simulation found it, with `--seed 750034827`. It fails on b281efb5 too. It and [one other](bug-three-starts-that-are-cut-short.md) were the only failures in 50,000 seeds, half of them
with `--disasters`.

Every disk went back to the moment of the cluster's founding, and one of them to a competing founding. None held any data. Two voters then waited for a leader to be elected, while the third stayed in Raft
under its own history.

The cause was not traced, and no fix was tried. It has no test but the seed.
