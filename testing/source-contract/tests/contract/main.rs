//! The contract, on each source.

mod memory;
mod mysql;
mod postgres;
