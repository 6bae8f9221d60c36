//! MySQL 8.0, 8.4 and 9 as a source. It needs a login that can only read, and the server's default row metadata.
//!
//! | Module | Job |
//! | --- | --- |
//! | `connector` | The traits that ingest calls |
//! | `server`, `validate` | What a server says of itself, and whether that will do |
//! | `topology` | Replicas and failovers |
//! | `catalog`, `column`, `generated` | Tables as they are now |
//! | `departures`, `unlogged` | Tables that have left their names, or changed outside the binlog |
//! | `stream` | From the binlog to ingest's events: transactions, DDL, cascades and markers |
//! | `snapshot` | Copies, and rows by key |
//! | `record`, `lock`, `kept_marker` | The control record, the reader lock and the last marker, if the login has a table for the record |
//! | `progress` | What the stream tells the other connections |
//! | `binlog`, `gtid`, `value`, `wire` | MySQL's formats |
//!
//! Two facts order everything here, since a reader cannot write a mark. A transaction in `gtid_executed` is visible to every
//! later snapshot. A transaction that a snapshot sees lies below any end of the binlog that is read afterwards.

mod binlog;
mod catalog;
mod collation;
mod column;
mod connector;
mod departures;
mod generated;
mod gtid;
mod kept_marker;
mod lock;
mod options;
mod progress;
mod record;
mod server;
mod snapshot;
mod stream;
mod topology;
mod unlogged;
mod validate;
mod value;
mod wire;

use bucketsync_source_api::{Error, Result};
pub use connector::MySql;
pub use options::ConnectOptions;
