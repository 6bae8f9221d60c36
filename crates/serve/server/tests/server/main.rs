//! The server on real sockets, over a real store that the tests fill directly.

mod auth;
mod bad_input;
mod jwks;
mod keys;
mod lifecycle;
mod node;
mod other_sdks;
mod overload;
mod priorities;
mod process;
mod proxies;
mod raw;
mod room;
mod round_trips;
mod rsocket;
mod snapshots;
mod streams;
mod write_checkpoints;
