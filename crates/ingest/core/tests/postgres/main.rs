//! Ingest against a real Postgres, with a log in memory and a plain model in place of the bucket store.

mod changeovers;
mod columns;
mod copies;
mod copy_ddl;
mod deploys;
mod faults;
mod holds;
mod identity;
mod left_out;
mod masks;
mod migrations;
mod named_objects;
mod partitions;
mod passing;
mod positions;
mod random;
mod random_migrations;
mod restarts;
mod rows;
mod schema;
mod silent_ddl;
mod standbys;
mod support;
mod takeovers;
mod verify;
mod write_checkpoints;
