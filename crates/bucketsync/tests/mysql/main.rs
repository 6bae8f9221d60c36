//! Real clusters that sync from a real MySQL. `scripts/test sources` runs these.

mod archive;
mod commands;
mod decimals;
mod generated;
mod hidden;
mod keys;
mod loaded_record;
mod long_rows;
mod moves;
mod random;
mod recovery;
mod statements;
mod steady;
mod support;
mod unsafe_settings;
