//! Finding out which tables a transaction changed, when the stream cannot deliver it.
//!
//! Postgres fails the stream at a value that it cannot print as UTF-8 in under 1 GB, and would again at every attempt.
//! Binary form is shorter, and the server's own encoding needs no conversion, so the slot can usually still be read
//! that way. Only the tables' numbers leave the server.

use std::time::Duration;

use postgres_protocol::escape::{escape_identifier, escape_literal};

use crate::net::Connection;
use crate::{ConnectOptions, Error, Lsn, Oid, Result, SlotName};

/// Postgres has to decode the WAL again from the slot's oldest position.
const PATIENCE: Duration = Duration::from_secs(120);

/// The tables in which the transaction that commits at `commit_lsn` changed rows after its first `delivered`
/// changes, or `None` if even that cannot be told. The slot must be free, and not yet acknowledged beyond it.
pub async fn tables_changed(
    options: &ConnectOptions,
    slot: &SlotName,
    publication: &str,
    commit_lsn: Lsn,
    xid: u32,
    delivered: u64,
) -> Result<Option<Vec<Oid>>> {
    // An insert, update or delete has its table after the tag. A truncation has several, after a count and its options.
    let sql = format!(
        "SELECT set_config('client_encoding', current_setting('server_encoding'), false);
         SELECT DISTINCT ('x' || encode(substr(head, start, 4), 'hex'))::bit(32)::int8
         FROM (SELECT CASE WHEN substr(data, 1, 1) = 'T' THEN data ELSE substr(data, 1, 5) END
               FROM pg_logical_slot_peek_binary_changes('{slot}', '{}', NULL, 'proto_version', '1',
                                                        'publication_names', {}, 'binary', 'true')
               WHERE xid::text = '{xid}' AND substr(data, 1, 1) IN ('I', 'U', 'D', 'T') OFFSET {delivered}) changes (head),
              generate_series(CASE WHEN substr(head, 1, 1) = 'T' THEN 7 ELSE 2 END, length(head), 4) start",
        Lsn(commit_lsn.0 + 1),
        escape_literal(&escape_identifier(publication))
    );
    let mut connection = Connection::connect(options, "bucketsync", crate::net::Purpose::Queries).await?;
    match tokio::time::timeout(PATIENCE, connection.query_or_cancel(&sql, options)).await {
        // It changed at least one, or the stream would not have failed.
        Ok(Ok(rows)) if rows.len() > 1 => {
            rows[1..].iter().map(|row| row.get(0)).collect::<Result<_>>().map(Some)
        }
        Ok(Err(error @ (Error::Connection(_) | Error::SlotInUse(_)))) => Err(error),
        _ => Ok(None),
    }
}
