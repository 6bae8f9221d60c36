//! A MongoDB replica set as a source, on the official driver.
//!
//! Each collection is a table of two columns: the [key](key) made from `_id`, and the whole document. A position is a
//! cluster time. All that is read has been committed by a majority, so an election takes nothing back.

mod catalog;
mod client;
mod connection;
mod control;
mod key;
mod lease;
mod options;
mod privileges;
mod reach;
mod runtime;
mod snapshot;
mod stream;
mod validate;
mod value;

pub use connection::MongoDb;
pub use options::{ConnectOptions, PostImages};
