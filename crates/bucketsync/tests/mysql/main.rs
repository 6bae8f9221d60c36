//! Real clusters that sync from a real MySQL. `scripts/test sources` runs these.

mod commands;
mod random;
mod recovery;
mod support;
