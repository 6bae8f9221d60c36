//! The contract, on each source.

mod memory;
mod postgres;
