//! A query gives the rows that its source would, or is refused. Conditions are drawn over every type of column, and each real
//! source is the oracle.
//!
//! `MEANING_SEED` draws other conditions, and `MEANING_DRAWS` says how many.

mod collations;
mod draw;
mod judge;
mod mongodb;
mod mysql;
mod postgres;
