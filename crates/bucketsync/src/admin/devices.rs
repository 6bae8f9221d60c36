//! Lists the fleet's devices, and revokes them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use bucketsync_devices::{Device, Page, Query, SentCheckpoint};
use bucketsync_ingest::{Reply, Request, RevokeRequest};
use bucketsync_model::{Revocation, Revocations};
use futures::future::try_join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use tracing::info;

use super::handler::{Answer, Refused, Shared, ask_ingest};
use crate::node::devices::{CONNECTED_FOR, now_ms};
use crate::node::{Node, Question};

pub const MAX_PAGE: usize = 2_000;
const DEFAULT_PAGE: usize = 100;
/// In one order.
const MAX_CLIENTS: usize = 100;
const LIST_LIMIT: Duration = Duration::from_secs(10);
const CONNECTED_LIMIT: Duration = Duration::from_secs(3);
const RECORD_LIMIT: Duration = Duration::from_secs(10);
const ENFORCE_LIMIT: Duration = Duration::from_secs(3);

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ListRequest {
    pub user: Option<String>,
    /// Only those that are not connected, and have not been for this long.
    pub away_seconds: Option<u64>,
    pub limit: Option<usize>,
    /// The `next` of the last page.
    pub from: Option<(String, String)>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Listing {
    pub devices: Vec<Listed>,
    /// Present if there are more.
    pub next: Option<(String, String)>,
    /// The nodes that did not say who is connected to them. Their devices are listed as away.
    #[serde(default)]
    pub silent_nodes: BTreeSet<String>,
    /// The time of the answer, by a node's clock.
    #[serde(default)]
    pub unix_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Listed {
    pub user_id: String,
    pub client_id: String,
    pub is_connected: bool,
    pub last_contact_unix_ms: u64,
    /// Why its last connection ended.
    pub ended: Option<String>,
    pub last_checkpoint: Option<SentCheckpoint>,
    pub sdk: String,
    pub app_metadata: BTreeMap<String, String>,
    pub is_revoked: bool,
    /// Whether its latest connection was told to delete every synced row.
    pub is_told_to_delete: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub user_id: String,
    pub client_id: Option<String>,
    /// Names several devices, beside or instead of `client_id`. It must not be empty.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client_ids: Option<Vec<String>>,
    /// By default they are refused with a device, whose thief would otherwise need only another client id.
    pub refuse_tokens: Option<bool>,
    #[serde(default)]
    pub undo: bool,
}

impl From<Order> for RevokeRequest {
    fn from(Order { user_id, client_id, client_ids, refuse_tokens, undo }: Order) -> Self {
        let mut clients = client_id.into_iter().chain(client_ids.into_iter().flatten()).unique();
        let client_id = clients.next();
        let refuse_tokens = refuse_tokens.unwrap_or(client_id.is_some() && !undo);
        Self { user_id, client_id, other_client_ids: clients.collect(), refuse_tokens, undo }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Revoked {
    pub order: Revocation,
    /// The further devices that got the same order.
    #[serde(default)]
    pub other_client_ids: Vec<String>,
    /// Whether each order concerns a device that is listed. If not, an id may be mistyped.
    pub is_listed: Option<bool>,
    /// The client ids that are not listed.
    #[serde(default)]
    pub unlisted: Vec<String>,
    /// After an undo, the user's other revocations.
    pub still_in_force: Vec<Revocation>,
    /// The nodes that did not say in time that they have applied it.
    pub unconfirmed: Vec<String>,
    /// Why the source's record does not have it yet, if it does not.
    pub unrecorded_because: Option<String>,
}

pub async fn list(State(node): Shared, Json(request): Json<ListRequest>) -> Answer<Listing> {
    let limit = request.limit.unwrap_or(DEFAULT_PAGE);
    if !(1..=MAX_PAGE).contains(&limit) {
        return Err(Refused::invalid(format!("`limit` must be from 1 to {MAX_PAGE}")));
    }
    let ago = |seconds: u64| now_ms().saturating_sub(seconds.saturating_mul(1000));
    let away_since_unix_ms = request.away_seconds.map(ago);
    // The list cannot know whose node has died, so it leaves out no open stream, and the nodes are asked.
    let open_since_unix_ms = u64::MAX;
    let mut query =
        Query { user_id: request.user, away_since_unix_ms, open_since_unix_ms, from: request.from, limit };
    let (mut devices, mut silent_nodes, deadline) =
        (Vec::new(), BTreeSet::new(), Instant::now() + LIST_LIMIT);
    loop {
        let Listing { devices: page, next, silent_nodes: silent, unix_ms } =
            list_page(&node, query.clone()).await?;
        silent_nodes.extend(silent);
        devices.extend(page.into_iter().filter(|it| away_since_unix_ms.is_none() || !it.is_connected));
        if let Some(surplus) = devices.get(limit) {
            let next = Some((surplus.user_id.clone(), surplus.client_id.clone()));
            devices.truncate(limit);
            return Ok(Json(Listing { devices, next, silent_nodes, unix_ms }));
        } else if next.is_none() || devices.len() == limit || Instant::now() >= deadline {
            return Ok(Json(Listing { devices, next, silent_nodes, unix_ms }));
        }
        (query.from, query.limit) = (next, MAX_PAGE);
    }
}

async fn list_page(node: &Arc<Node>, query: Query) -> Result<Listing, Refused> {
    let open_since_unix_ms = now_ms().saturating_sub(CONNECTED_FOR.as_millis() as u64);
    let (Page { devices, next }, revocations) = (find(node, query).await?, revocations(node));
    let ids = |device: &Device| (device.user_id.clone(), device.client_id.clone());
    let open =
        devices.iter().filter(|it| it.ended.is_none() && it.last_contact_unix_ms >= open_since_unix_ms);
    let (connected, silent_nodes) = still_connected(node, open.map(ids).collect()).await;
    let describe = |device: Device| Listed {
        is_revoked: revocations.covers(&device.user_id, &device.client_id),
        is_told_to_delete: device.is_told_to_delete(),
        is_connected: connected.contains(&ids(&device)),
        user_id: device.user_id,
        client_id: device.client_id,
        last_contact_unix_ms: device.last_contact_unix_ms,
        ended: device.ended,
        last_checkpoint: device.last_checkpoint,
        sdk: device.sdk,
        app_metadata: serde_json::from_str(&device.app_metadata).unwrap_or_default(),
    };
    Ok(Listing {
        devices: devices.into_iter().map(describe).collect(),
        next,
        silent_nodes,
        unix_ms: now_ms(),
    })
}

/// A node that dies does not report the end of its streams, so the living are asked. Also returns the nodes that did not answer.
async fn still_connected(
    node: &Arc<Node>,
    devices: BTreeSet<(String, String)>,
) -> (BTreeSet<(String, String)>, BTreeSet<String>) {
    if devices.is_empty() {
        return Default::default();
    }
    let (names, question) = (node.member_names().await, Question::Connected(devices.clone()));
    let answers = node.ask_each::<BTreeSet<_>>(&names, question, CONNECTED_LIMIT).await;
    let silent =
        names.into_iter().zip(&answers).filter(|(_, it)| it.is_err()).map(|(name, _)| name).collect();
    (answers.into_iter().flatten().flatten().collect(), silent)
}

/// Asks one voter after another. This node comes first, and the leader, which is surely up, second.
async fn find(node: &Arc<Node>, query: Query) -> Result<Page, Refused> {
    let (mut cluster, mut problems) = (node.cluster.status(), Vec::new());
    cluster.voters.sort_by_key(|name| (*name != cluster.name, Some(name) != cluster.leader.as_ref()));
    for name in &cluster.voters {
        match node.ask(name, Question::Devices { query: query.clone(), as_it_is: false }, LIST_LIMIT).await {
            Ok(page) => return Ok(page),
            Err(why) => problems.push(format!("; {name}: {why}")),
        }
    }
    Err(Refused::unavailable(format!("no voter can list the devices just now{}", problems.concat())))
}

/// All of them. The list keeps a bounded number for one user.
pub(super) async fn of_user(node: &Arc<Node>, user: &str) -> Result<Vec<Device>, Refused> {
    let (mut all, mut query) =
        (Vec::new(), Query { user_id: Some(user.into()), limit: MAX_PAGE, ..Query::default() });
    loop {
        let Page { devices, next } = find(node, query.clone()).await?;
        all.extend(devices);
        let Some(next) = next else { return Ok(all) };
        query.from = Some(next);
    }
}

pub(super) fn revocations(node: &Node) -> Arc<Revocations> {
    node.machine.store.snapshot().revocations().cloned().unwrap_or_default()
}

pub async fn in_force(State(node): Shared) -> Answer<Vec<Revocation>> {
    node.cluster.barrier().await.map_err(Refused::unavailable)?;
    Ok(Json(revocations(&node).in_force().cloned().collect()))
}

/// Returns the nodes that have not confirmed, with every read replica that may still have its data.
async fn enforce(node: &Arc<Node>) -> Vec<String> {
    let ask = async {
        let names = node.member_names().await;
        let answers = node.ask_each::<()>(&names, Question::EnforceRevocations, ENFORCE_LIMIT).await;
        BTreeMap::from_iter(names.into_iter().zip(answers.iter().map(Result::is_ok)))
    };
    let (mut confirmed, absent) = tokio::join!(ask, node.cluster.absent_replicas(&[]));
    absent.into_iter().for_each(|name| _ = confirmed.entry(name).or_default());
    confirmed.into_iter().filter_map(|(name, has_confirmed)| (!has_confirmed).then_some(name)).collect()
}

pub async fn revoke(State(node): Shared, Json(order): Json<Order>) -> Answer<Revoked> {
    if order.client_ids.as_ref().is_some_and(|ids| !(1..=MAX_CLIENTS).contains(&ids.len())) {
        return Err(Refused::invalid(format!("name from 1 to {MAX_CLIENTS} clients in one order")));
    }
    let request = RevokeRequest::from(order);
    let other_client_ids = request.other_client_ids.clone();
    let Reply::Revocation(order) = ask_ingest(&node, Request::Revoke(request)).await? else {
        return Err(Refused::unexpected_reply());
    };
    let (user, client) = (&order.user_id, order.client_id.as_deref());
    let clients = Vec::from_iter([client].into_iter().chain(other_client_ids.iter().map(|id| Some(&**id))));
    for client in &clients {
        info!(user, client, is_undone = !order.is_in_force, "an operator changed a revocation");
    }
    let (unconfirmed, recorded) =
        tokio::join!(enforce(&node), timeout(RECORD_LIMIT, node.ingest.request(Request::RecordRevocations)));
    let unrecorded_because = match recorded {
        Ok(outcome) => outcome.err().map(|why| why.to_string()),
        Err(_) => Some("the source did not answer in time".into()),
    };

    let listed = try_join_all(clients.iter().map(|&client| is_listed(&node, user, client))).await.ok();
    let is_listed = listed.as_ref().map(|each| each.iter().all(|&is_listed| is_listed));
    let missing = clients.iter().zip(listed.unwrap_or_default()).filter(|(_, is_listed)| !is_listed);
    let unlisted = missing.filter_map(|(client, _)| client.map(String::from)).collect();
    let is_left = |other: &&Revocation| other.is_in_force && !order.is_in_force;
    let still_in_force = revocations(&node).of_user(user).iter().filter(is_left).cloned().collect();
    Ok(Json(Revoked {
        order,
        other_client_ids,
        is_listed,
        unlisted,
        still_in_force,
        unconfirmed,
        unrecorded_because,
    }))
}

/// Whether the list has this device, or with no `client`, any of the user's.
async fn is_listed(node: &Arc<Node>, user: &str, client: Option<&str>) -> Result<bool, Refused> {
    let from = Some((user.into(), client.unwrap_or_default().into()));
    let first = find(node, Query { user_id: Some(user.into()), from, limit: 1, ..Query::default() }).await?;
    Ok(first.devices.iter().any(|it| client.is_none_or(|id| id == it.client_id)))
}
