//! Answers "why is this row on this tablet, or not?" from the row's buckets, the requests of the user's real
//! connections, and what each of those last received. This file gathers the facts, and `verdict` words them.

mod delivery;
mod verdict;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Json;
use axum::extract::State;
use bucketsync_devices::Device;
use bucketsync_ingest::{DenialRequest, Reply, Request, RowReport, SourceRow};
use bucketsync_model::OpId;
use bucketsync_rules::{Asker, JsonObject, Plan, Subscription};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use self::delivery::Delivery;
pub use self::verdict::Finding;
use self::verdict::{Basis, Facts};
use super::handler::{Answer, Refused, Shared, ask_ingest};
use crate::node::{Node, Question, blocking};

const PEER_LIMIT: Duration = Duration::from_secs(2);
/// How long a verdict waits for the commits that came before its question.
const LAG_LIMIT: Duration = Duration::from_secs(5);
/// How many connections are listed. Each device's latest counts all the same.
const MAX_CONNECTIONS: usize = 20;
/// Those that one node adds for its devices' sake. The list of devices stands in for any further ones.
const MAX_OLDER_CONNECTIONS: usize = 200;

/// A question about a user, a row, or both.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExplainRequest {
    pub user: Option<String>,
    /// The rest of the user's token. If any of these three is given, they stand in for the real connections' requests.
    pub claims: JsonObject,
    pub parameters: JsonObject,
    /// Streams that the app subscribes to, each with its parameters.
    pub subscriptions: Vec<(String, JsonObject)>,
    pub table: Option<String>,
    pub key: Vec<String>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Explanation {
    /// Whether the user gets the row. Present if both were given.
    pub verdict: Option<Finding>,
    /// Whatever else bears on the answer: the conditions that fail, what each device was sent, and what was assumed.
    pub notes: Vec<String>,
    pub buckets: Option<Vec<Grant>>,
    pub connections: Option<Vec<Connection>>,
    pub row: Option<RowReport>,
}

/// One reason for which a user has a bucket.
#[derive(Serialize, Deserialize)]
pub struct Grant {
    pub bucket: String,
    pub live_rows: u32,
    pub live_bytes: u64,
    pub priority: u32,
    pub stream: String,
    /// The query that grants the bucket, and its line in the sync config.
    pub query: String,
    pub line: usize,
    /// The lookups that led to the bucket, each as `[key] -> [result]`.
    pub through: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Connection {
    pub node: String,
    pub client_id: String,
    pub user_agent: String,
    pub transport: String,
    pub started_unix_ms: u64,
    pub duration_ms: u64,
    pub bytes_sent: u64,
    pub last_checkpoint: Option<OpId>,
    /// When that was sent. A node of release 0.5 does not say.
    #[serde(default)]
    pub completed_unix_ms: Option<u64>,
    /// Whether that checkpoint was a revoked device's, which has no rows. A node of release 0.4 does not say.
    pub is_emptied: Option<bool>,
    /// The version of the sync config at that checkpoint.
    pub config_version: u64,
    /// The connection's claims, parameters and subscriptions, unless they are not known.
    pub request: Option<Asker>,
    /// Why the connection ended. Absent while it is open.
    pub ended: Option<String>,
    pub detail: Option<String>,
}

pub async fn post(State(node): Shared, Json(request): Json<ExplainRequest>) -> Answer<Explanation> {
    if request.user.is_none() && request.table.is_none() {
        return Err(Refused::invalid("give a user, or a table and a key, or both"));
    }
    let mut explanation = Explanation { notes: verdict::stray_spaces(&request), ..Default::default() };
    let is_behind =
        request.user.is_some() && request.table.is_some() && !node.catches_up_within(LAG_LIMIT).await;
    if let Some(table) = request.table.clone() {
        let question = Request::ExplainRow { table, key: request.key.clone() };
        let Reply::Row(row) = ask_ingest(&node, question).await? else {
            return Err(Refused::unexpected_reply());
        };
        explanation.notes.extend(verdict::row_notes(&row, request.user.is_none()));
        explanation.row = Some(row);
    }
    let Some(user) = request.user.clone() else { return Ok(Json(explanation)) };

    let names = node.member_names().await;
    let (answers, listed) = tokio::join!(
        node.ask_each::<Vec<Connection>>(&names, Question::Connections { user: user.clone() }, PEER_LIMIT),
        timeout(2 * PEER_LIMIT, super::devices::of_user(&node, &user))
    );
    let listed = match listed {
        Ok(Ok(devices)) => devices,
        _ => {
            explanation.notes.push(verdict::NO_LIST.into());
            Vec::new()
        }
    };
    let (mut connections, mut has_silent_node) = (Vec::new(), false);
    for (name, answer) in names.iter().zip(answers) {
        match answer {
            Ok(found) => connections.extend(found),
            Err(_) => {
                has_silent_node = true;
                explanation.notes.push(format!("{name} did not answer, so its connections are not known."))
            }
        }
    }
    connections.sort_by_key(|it| (it.ended.is_some(), Reverse(it.started_unix_ms)));
    node.cluster.barrier().await.map_err(Refused::unavailable)?;
    let (revocations, id) = (super::devices::revocations(&node), user);
    explanation.notes.extend(verdict::revocation_notes(revocations.of_user(&id)));
    // The list keeps an order that has been undone, so a device that no order names has never been emptied.
    for it in connections.iter_mut().filter(|it| it.is_emptied.is_none()) {
        let is_named = revocations.get(&id, None).or(revocations.get(&id, Some(&it.client_id))).is_some();
        it.is_emptied = (!is_named).then_some(false);
    }
    let (reader, row) = (node.clone(), explanation.row.clone());
    let user = blocking(move || read_user(&reader, request, (connections, &listed), row.as_ref())).await;
    let User { basis, askers, grants, mut connections, facts, limit_notes } =
        user.map_err(Refused::invalid)?;
    if facts.is_some() && revocations.get(&id, None).is_some_and(|order| order.is_in_force) {
        explanation.verdict = Some(Finding::revoked());
    } else if let Some((row, mut facts)) = explanation.row.as_ref().zip(facts) {
        for (client, delivery) in &mut facts.deliveries {
            if revocations.covers(&id, client) {
                let is_known = *delivery != Delivery::MayBeEmptied;
                let is_emptied = is_known.then_some(*delivery == Delivery::Emptied);
                *delivery = Delivery::Revoked { is_emptied };
            }
        }
        facts.lacks_requests = has_silent_node && !matches!(basis, Basis::Given);
        if facts.lacks_requests && matches!(basis, Basis::UserId) {
            // They would describe a request that no device may have made.
            facts.denials.clear();
        }
        let joined = match &row.source {
            SourceRow::Present { joined, .. } if facts.through.is_none() => joined.clone(),
            _ => Vec::new(),
        };
        if !facts.denials.is_empty() || !joined.is_empty() {
            let buckets = row.buckets.iter().map(|held| held.bucket.clone()).collect();
            let (schema, name) = row.schema_and_name();
            let table = (schema.into(), name.into());
            facts.near_misses = match ask_ingest(
                &node,
                Request::ExplainDenial(DenialRequest { askers, buckets, joined, table }.into()),
            )
            .await
            {
                Ok(Reply::NearMisses(found)) => Ok(found),
                Ok(_) => return Err(Refused::unexpected_reply()),
                Err(refused) => Err(refused.1),
            };
        }
        let (finding, notes) = facts.judge(row, is_behind);
        explanation.verdict = Some(finding);
        explanation.notes.extend(notes);
    }
    explanation.notes.push(basis.note().into());
    explanation.notes.extend(limit_notes);
    connections.truncate(MAX_CONNECTIONS);
    Ok(Json(Explanation { buckets: Some(grants), connections: Some(connections), ..explanation }))
}

/// A user's connections to this node: the open ones first, and then the newest of the others and the latest of each device.
pub fn connections(node: &Node, user: &str) -> Vec<Connection> {
    let (mut found, name) = (node.server.connections(user), node.cluster.status().name);
    found.sort_by_key(|it| it.ended.is_some());
    let describe = |it: bucketsync_server::Connection| Connection {
        node: name.clone(),
        client_id: it.client_id,
        user_agent: it.user_agent,
        transport: it.transport.into(),
        started_unix_ms: it.started_unix_ms,
        duration_ms: it.duration_ms,
        bytes_sent: it.bytes_sent,
        last_checkpoint: it.last_checkpoint,
        completed_unix_ms: it.last_checkpoint.map(|_| it.completed_unix_ms),
        is_emptied: Some(it.is_revoked),
        config_version: it.config_version,
        request: it.asker.and_then(|json| serde_json::from_str(&json).ok()),
        ended: it.ended.map(Into::into),
        detail: it.detail,
    };
    let (mut with_request, mut with_checkpoint) = (BTreeSet::new(), BTreeSet::new());
    let kept = found.into_iter().enumerate().filter(|(nth, it)| {
        let has_latest_request = it.asker.is_some() && with_request.insert(it.client_id.clone());
        let has_latest_checkpoint =
            it.last_checkpoint.is_some() && with_checkpoint.insert(it.client_id.clone());
        *nth < MAX_CONNECTIONS || has_latest_request || has_latest_checkpoint
    });
    kept.take(MAX_CONNECTIONS + MAX_OLDER_CONNECTIONS).map(|(_, it)| describe(it)).collect()
}

/// What this node's store says about a user.
struct User {
    basis: Basis,
    askers: Vec<Asker>,
    /// The user's buckets: those that hold the row first, and then the largest.
    grants: Vec<Grant>,
    connections: Vec<Connection>,
    /// What bears on whether the user gets the row, if a row was given.
    facts: Option<Facts>,
    limit_notes: BTreeSet<String>,
}

fn read_user(
    node: &Node,
    request: ExplainRequest,
    (connections, listed): (Vec<Connection>, &[Device]),
    row: Option<&RowReport>,
) -> Result<User> {
    let catalog = node.machine.store.catalog().context("no sync config is active yet")?;
    let is_given =
        !(request.claims.is_empty() && request.parameters.is_empty() && request.subscriptions.is_empty());
    let given = given_request(request, &Plan::compile_stored(&catalog)?)?;
    let latest = latest_of_each_device(&connections, |it| it.request.is_some());
    let mut real: Vec<Asker> = Vec::new();
    for asker in latest.iter().flat_map(|it| &it.request) {
        if !real.contains(asker) {
            real.push(asker.clone());
        }
    }
    let (basis, askers) = match real {
        _ if is_given => (Basis::Given, vec![given]),
        real if real.is_empty() => (Basis::UserId, vec![given]),
        real => (Basis::Connections, real),
    };

    let held: BTreeSet<_> = row.iter().flat_map(|row| &row.buckets).map(|held| &*held.bucket).collect();
    let (mut grants, mut limit_notes) = (BTreeMap::new(), BTreeSet::new());
    for asker in &askers {
        limit_notes.extend(node.hub.limit_notes(asker)?);
        for bucketsync_stream::Grant { bucket, why } in node.hub.explain(asker, OpId::MAX)? {
            let why = match row.filter(|_| held.contains(&*bucket)) {
                Some(row) => why.for_table(row.schema_and_name()),
                None => why,
            };
            grants.entry((bucket, why.line)).or_insert(why);
        }
    }
    let gather = |row: &RowReport| {
        let through =
            grants.keys().map(|(bucket, _)| bucket).find(|bucket| held.contains(&***bucket)).cloned();
        let unsealed = match &row.source {
            SourceRow::Present { unsealed, .. } => unsealed,
            _ => &BTreeMap::new(),
        };
        let mut denials = BTreeSet::new();
        for asker in askers.iter().filter(|_| through.is_none()) {
            denials.extend(node.hub.denials(asker, row.schema_and_name(), &held, unsealed)?);
        }
        let latest = latest_of_each_device(&connections, |it| it.last_checkpoint.is_some());
        let deliveries = delivery::to_each(node, row, &latest, listed, catalog.version);
        let withheld = node.machine.store.snapshot().withheld();
        let is_held = withheld.is_some_and(|it| grants.keys().any(|(bucket, _)| it.covers(bucket)));
        anyhow::Ok(Facts {
            through,
            denials,
            near_misses: Ok(Vec::new()),
            deliveries,
            is_held,
            lacks_requests: false,
        })
    };
    let facts = row.map(gather).transpose()?;

    let describe = |((bucket, _), why): ((String, _), bucketsync_rules::Explanation)| {
        let head = node.machine.store.head(&bucket)?;
        Ok(Grant {
            bucket,
            live_rows: head.live_rows,
            live_bytes: head.live_bytes,
            priority: why.priority,
            through: why.lookups.iter().map(|lookup| format!("{} -> {}", lookup.key, lookup.row)).collect(),
            stream: why.stream,
            query: why.query,
            line: why.line,
        })
    };
    let mut grants: Vec<_> = grants.into_iter().map(describe).collect::<Result<_>>()?;
    grants.sort_by_key(|grant| Reverse((held.contains(&*grant.bucket), grant.live_bytes)));
    Ok(User { basis, askers, grants, connections, facts, limit_notes })
}

fn given_request(request: ExplainRequest, plan: &Plan) -> Result<Asker> {
    let ExplainRequest { user, mut claims, parameters, subscriptions, .. } = request;
    let sub = claims.entry("sub").or_insert(user.clone().into());
    let named = sub.as_str().map_or_else(|| sub.to_string(), String::from);
    ensure!(Some(named) == user, "the claims have a `sub` that is not the user; leave it out");
    // The protocol ignores a subscription to an unknown stream, which here would hide a typing mistake.
    for (stream, _) in &subscriptions {
        let wanted = Subscription { stream, parameters: None, override_priority: None };
        let exists = !plan.querier(&claims, None, false, &[wanted]).streams(plan).is_empty();
        ensure!(exists, "the active sync config has no stream `{stream}`");
    }
    let subscriptions =
        subscriptions.into_iter().map(|(stream, parameters)| (stream, parameters, None)).collect();
    Ok(Asker { claims, parameters, defaults: true, subscriptions })
}

/// For each client id, the first of its connections that `is_telling`.
fn latest_of_each_device(
    connections: &[Connection],
    is_telling: fn(&Connection) -> bool,
) -> Vec<&Connection> {
    let mut seen = BTreeSet::new();
    connections.iter().filter(|it| is_telling(it) && seen.insert(&it.client_id)).collect()
}
