//! A server's part in replication, and whether it may be read after the servers that were read before it.
//!
//! A server that lacks what we have read is behind, until it takes writes of its own. Only then has it lost that. Ingest
//! then asks whether tablets have any of it.

use bucketsync_source_api::{Finding, Presence, ServerCheck, Severity};

use crate::gtid::GtidSet;
use crate::server::Server;
use crate::stream::Place;
use crate::{ConnectOptions, Error, Result};

/// What a server gets from others.
#[derive(Default)]
pub struct Inflow {
    pub is_replicating: bool,
    /// Whether it has been given a source, even if replication is stopped.
    has_source: bool,
    /// The transactions of its relay logs, whether or not it has applied them.
    pub received: GtidSet,
}

impl Inflow {
    pub async fn of(server: &mut Server) -> Result<Self> {
        let channels = show(server, "REPLICA STATUS", "SLAVE STATUS").await?;
        let mut inflow = Self { has_source: !channels.is_empty(), ..Self::default() };
        for (column, name) in server.client.column_names().enumerate() {
            for channel in &channels {
                if name == b"Retrieved_Gtid_Set" {
                    inflow.received.extend(&channel.parse(column)?);
                } else if name.ends_with(b"_IO_Running") {
                    inflow.is_replicating |= channel.text(column) != "No";
                }
            }
        }
        Ok(inflow)
    }
}

/// Why the app's writes may go to another server, with the fix. This server cannot tell which of those it still lacks.
pub async fn why_not_primary(server: &mut Server, options: &ConnectOptions) -> Result<Option<Finding>> {
    let is_in_group = !server.setting("group_replication_group_name").is_empty();
    let (role, fix) = if server.clock_and_role().await?.1 {
        ("is read-only", "point the address at the primary, or make this server writable")
    } else if options.app_writes_here {
        return Ok(None);
    } else if Inflow::of(server).await?.has_source {
        (
            "is a replica",
            "point the address at the primary. If this server has been promoted: STOP REPLICA; RESET REPLICA ALL. \
             If it only takes in other data, set `app_writes_here: true` on the connection",
        )
    } else if is_in_group && !leads_group(server).await? {
        (
            "is not the only primary of a working group",
            "point the address at the group's primary. If the app writes only to this server, set \
             `app_writes_here: true` on the connection",
        )
    } else {
        return Ok(None);
    };
    let problem = format!("MySQL {role}, and may lack the app's writes, so write checkpoints wait");
    Ok(Some(Finding { severity: Severity::Warning, table: None, problem, fix: fix.into() }))
}

/// For a writable member. The function takes no privilege, and fails unless the server is online in a group's majority.
async fn leads_group(server: &mut Server) -> Result<bool> {
    Ok(server.setting("group_replication_single_primary_mode") == "ON"
        && server.client.try_query("SELECT group_replication_get_communication_protocol()").await?.is_ok())
}

/// Servers before 8.0.22 know only the old words, and those from 8.4 only the new.
async fn show(server: &mut Server, new: &str, old: &str) -> Result<Vec<crate::wire::Row>> {
    let words = if server.setting("version").starts_with("8.0.") { old } else { new };
    server.client.query(&format!("SHOW {words}")).await
}

/// There is no `place` at first, and after a gap. `servers` have been read, the latest last. Also returns whether the server
/// has all that was read.
pub async fn check_server(
    server: &mut Server,
    options: &ConnectOptions,
    place: Option<&Place>,
    servers: &[String],
) -> Result<(ServerCheck, Presence)> {
    let uuid = server.uuid().to_owned();
    // In this order, a replica that is promoted meanwhile has applied all that it ever will.
    let (is_read_only, inflow) = (server.clock_and_role().await?.1, Inflow::of(server).await?);
    let executed = server.executed().await?;
    let is_last = servers.last().or(place.map(|it| &it.server.0)).is_none_or(|last| *last == uuid);
    let has_our_past = place.map_or(is_last, |it| executed.includes(&it.applied));
    let is_related = servers.contains(&uuid)
        || place.is_none_or(|it| executed.servers().iter().any(|id| it.applied.servers().contains(id)));
    let may_catch_up = is_read_only || inflow.is_replicating || !executed.includes(&inflow.received);
    if !has_our_past && is_related && may_catch_up {
        return Err(Error::Transient(format!(
            "the MySQL server {uuid} lacks transactions that tablets have, and is read-only or a replica. Let it catch \
             up, or point the address at the primary. If they are lost for good, promote it: STOP REPLICA; \
             RESET REPLICA ALL; SET GLOBAL read_only = OFF"
        )));
    }
    let has_errant = |it: &Place| !it.applied.includes(&executed.written_by(&uuid));
    if !is_last && servers.contains(&uuid) && may_catch_up && place.is_some_and(has_errant) {
        return Err(Error::Transient(format!(
            "the MySQL server {uuid} is a former primary, with transactions that its successor may never have had. \
             Point the address at the primary. If this is to be it again: STOP REPLICA; RESET REPLICA ALL; \
             SET GLOBAL read_only = OFF"
        )));
    }
    if let Some(place) = place.filter(|it| it.server.0 == uuid && !it.applied.includes(&executed))
        && !inflow.is_replicating
        && place.server.1 != server.started().await?
        && is_alone(server, is_read_only).await?
    {
        return Err(Error::Transient(
            "MySQL has restarted with transactions that no replica may have, so a failover could take them back. \
             They are read once a replica connects, or it takes writes without one"
                .into(),
        ));
    }
    let has_the_apps_past =
        place.map_or(is_last, |it| executed.includes(&it.applied.without(&it.record_writes)));
    if !has_the_apps_past && !is_last && servers.contains(&uuid) {
        let objection = Some("it is a former primary, which lacks what its successor has committed".into());
        return Ok((ServerCheck { server: uuid, objection, seems_restored: false }, Presence::Unknown));
    }
    let Some(place) = place.filter(|_| is_related) else {
        return Ok((ServerCheck { server: uuid, objection: None, seems_restored: false }, Presence::Unknown));
    };
    let presence = place.find(server, options).await?;
    let seems_restored = !has_our_past || matches!(presence, Presence::Lost(_));
    Ok((ServerCheck { server: uuid, objection: None, seems_restored }, presence))
}

/// Whether a primary that has restarted is not yet back in service. Its recovery has committed all that its binlog had,
/// acknowledged or not. A group has agreed on each transaction before that is logged.
async fn is_alone(server: &mut Server, is_read_only: bool) -> Result<bool> {
    let rows = server.client.query("SHOW GLOBAL STATUS LIKE 'Rpl_semi_sync_%'").await?;
    let semisync = |name: &str| {
        let names = ["source", "master"].map(|role| format!("Rpl_semi_sync_{role}_{name}"));
        rows.iter().find(|row| names.iter().any(|it| it == row.text(0))).map(|row| row.text(1))
    };
    if semisync("status") == Some("ON") {
        return Ok(semisync("clients") == Some("0") && semisync("yes_tx") == Some("0"));
    }
    Ok(is_read_only
        && server.setting("group_replication_group_name").is_empty()
        && show(server, "REPLICAS", "SLAVE HOSTS").await?.is_empty())
}
