//! The connector against real servers. `scripts/test sources` runs these.

mod connect;
mod failovers;
mod migrations;
mod moves;
mod names;
mod operations;
mod stream;
mod support;
mod values;
