//! The contract, on each source.

mod memory;
mod mongodb;
mod mysql;
mod postgres;
