//! How a row stands with one device, as of its last complete checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use bucketsync_devices::{Device, SentCheckpoint};
use bucketsync_ingest::RowReport;
use bucketsync_model::OpId;

use super::Connection;
use crate::node::Node;

#[derive(Clone, Copy, PartialEq)]
pub enum Delivery {
    Sent,
    /// As this node has it. Postgres may have changed it since.
    SentBeforeLag,
    ChangedSince,
    GrantedSince,
    DeployedSince,
    /// Its last checkpoint was a revoked device's, which has no rows.
    Emptied,
    /// It is or was revoked, and its node does not say whether that checkpoint was a revoked device's.
    MayBeEmptied,
    /// The device does not get the row, and was sent all that it does get.
    Absent,
    /// The device does not get the row, but has yet to be sent some change, which may be the row's removal.
    MayRemain {
        is_connected: bool,
    },
    Unknown,
    /// The list of devices has a later checkpoint of its than any node remembers the connection of.
    Forgotten,
    Revoked {
        is_emptied: Option<bool>,
    },
}

/// By client id. `latest` has each device's last connection that completed a checkpoint. A node forgets its connections when it restarts
/// or has many more, so the voters' list says whether there was a later one.
pub fn to_each(
    node: &Node,
    row: &RowReport,
    latest: &[&Connection],
    listed: &[Device],
    config_version: u64,
) -> Vec<(String, Delivery)> {
    let mut last_sent =
        BTreeMap::from_iter(listed.iter().filter_map(|it| Some((&it.client_id, it.last_checkpoint?))));
    let forgotten =
        |sent: SentCheckpoint| if sent.is_empty { Delivery::Emptied } else { Delivery::Forgotten };
    let mut deliveries = Vec::from_iter(latest.iter().map(|connection| {
        let completed =
            connection.completed_unix_ms.unwrap_or(connection.started_unix_ms + connection.duration_ms);
        let is_later = |sent: &SentCheckpoint| {
            sent.unix_ms > completed
                && (Some(sent.id), Some(sent.is_empty)) != (connection.last_checkpoint, connection.is_emptied)
        };
        let later = last_sent.remove(&connection.client_id).filter(is_later);
        (
            connection.client_id.clone(),
            later.map_or_else(|| to(node, row, connection, config_version), forgotten),
        )
    }));
    deliveries.extend(last_sent.into_iter().map(|(client, sent)| (client.clone(), forgotten(sent))));
    deliveries
}

fn to(node: &Node, row: &RowReport, connection: &Connection, config_version: u64) -> Delivery {
    match connection.is_emptied {
        Some(true) => Delivery::Emptied,
        Some(false) => work_out(node, row, connection, config_version).unwrap_or(Delivery::Unknown),
        None => Delivery::MayBeEmptied,
    }
}

/// Works out whether the row reached this connection's device. A connection had a bucket at its last checkpoint if it
/// still gets it through lookup rows that were there by then.
fn work_out(node: &Node, row: &RowReport, connection: &Connection, config_version: u64) -> Result<Delivery> {
    let (asker, checkpoint) =
        connection.request.as_ref().zip(connection.last_checkpoint).context("not known")?;
    let first_op = |since| {
        let granted: BTreeSet<_> = node.hub.explain(asker, since)?.into_iter().map(|it| it.bucket).collect();
        anyhow::Ok(row.buckets.iter().filter(|held| granted.contains(&held.bucket)).map(|held| held.op).min())
    };
    let is_same_config = connection.config_version == config_version;
    Ok(match (first_op(OpId::MAX)?, first_op(checkpoint)?) {
        (None, _) if is_same_config && node.hub.last_change(asker)? <= checkpoint => Delivery::Absent,
        (None, _) => Delivery::MayRemain { is_connected: connection.ended.is_none() },
        _ if !is_same_config => Delivery::DeployedSince,
        (_, None) => Delivery::GrantedSince,
        (_, Some(op)) if op > checkpoint => Delivery::ChangedSince,
        _ => Delivery::Sent,
    })
}
