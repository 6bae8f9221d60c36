//! The source against real Postgres servers. Set `BUCKETSYNC_PG_BIN` to try another version.

mod abandoned;
mod catalog;
mod connect;
mod record;
mod search_path;
mod setups;
mod slots;
mod snapshot;
mod snapshot_ddl;
mod spool;
mod stranded;
mod stream;
mod support;
mod validate;
mod values;
