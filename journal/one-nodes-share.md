# One node's share of the wave

## The floors

`testing/fleet/src/cli/share/floors.rs` times each piece in a loop of its own, and says what it counts.
