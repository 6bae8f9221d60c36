//! The admin routes.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::header;
use axum::middleware;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get, post};
use axum::{Json, Router};
use bucketsync_ingest::{self as ingest, Reply};
use bucketsync_model::{Checksum, OpId};
use bucketsync_store::PastChecksum;
use serde::{Deserialize, Serialize};
use tracing::info;

use super::handler::{Answer, Refused, Shared, ask_ingest};
use super::{access, archive, deploy, devices, erase, explain, metrics, status, verify};
use crate::node::{self, Node, Question, Reloaded, blocking};

/// The largest body of an admin request: room for a sync config of 4 MiB, escaped as JSON.
const MAX_BODY_BYTES: usize = 8 << 20;
const NOTICE_LIMIT: Duration = Duration::from_secs(3);
const CONTENT_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'";

pub fn routes(node: Arc<Node>) -> Router {
    Router::new()
        .route("/metrics", get(metrics::get))
        .route("/admin/status", get(status::get))
        .route("/admin/explain", post(explain::post))
        .route("/admin/devices", post(devices::list))
        .route("/admin/devices/revoked", post(devices::in_force))
        .route("/admin/devices/revoke", post(devices::revoke))
        .route("/admin/verify", post(verify::post))
        .route("/admin/deploy", post(deploy::post))
        .route("/admin/deploy/dry-run", post(deploy::dry_run))
        .route("/admin/config", get(deploy::history))
        .route("/admin/client-schema", get(deploy::client_schema))
        .route("/admin/compact", post(compact))
        .route("/admin/erase", post(erase::post))
        .route("/admin/archive", post(archive::post))
        .route("/admin/compaction", post(switch_compaction))
        .route("/admin/checksum", get(checksum))
        .route("/admin/voters", post(change_voters))
        .route("/admin/reload", post(reload))
        .route("/admin/drain", post(drain))
        .route("/admin/adopt", post(adopt))
        .route("/admin/sources/remove", post(remove_source))
        .route("/admin/teardown", post(teardown))
        .route_layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .route_layer(middleware::map_response(word_rejection))
        .route_layer(middleware::from_fn_with_state(node.clone(), access::require_token))
        // The page's files hold no data. It asks for the token, and fetches everything from the routes above.
        .route("/status", file("text/html; charset=utf-8", include_str!("page/index.html")))
        .route("/status.css", file("text/css", include_str!("page/status.css")))
        .route("/status.js", file("text/javascript", include_str!("page/status.js")))
        .route("/session.js", file("text/javascript", include_str!("page/session.js")))
        .route("/explain.js", file("text/javascript", include_str!("page/explain.js")))
        .route("/devices.js", file("text/javascript", include_str!("page/devices.js")))
        .route("/view.js", file("text/javascript", include_str!("page/view.js")))
        .with_state(node)
}

/// Gives a request that could not be parsed the same kind of answer as any other refusal, and keeps every answer out of
/// a proxy's cache.
async fn word_rejection(response: Response) -> impl IntoResponse {
    let status = response.status();
    let is_text =
        response.headers().get(header::CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"text/"));
    let response = if status.is_client_error() && is_text {
        let why = axum::body::to_bytes(response.into_body(), MAX_BODY_BYTES).await.unwrap_or_default();
        Refused(status, String::from_utf8_lossy(&why).into()).into_response()
    } else {
        response
    };
    ([(header::CACHE_CONTROL, "no-store")], response)
}

fn file(content_type: &'static str, text: &'static str) -> MethodRouter<Arc<Node>> {
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_POLICY),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    get(async move || (headers, text))
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CompactRequest {
    pub fold_all: bool,
}

async fn compact(
    State(node): Shared,
    request: Option<Json<CompactRequest>>,
) -> Answer<bucketsync_store::Report> {
    let Json(CompactRequest { fold_all }) = request.unwrap_or_default();
    if fold_all {
        if let Some(why) = node.source_status().await.and_then(|source| source.reading.stopped_because) {
            return Err(Refused::unavailable(format!(
                "no era can be opened while ingest has stopped: {why}"
            )));
        }
        // History is folded only up to the start of the current era.
        ask_ingest(&node, ingest::Request::OpenEra).await?;
    }
    node.cluster.barrier().await.map_err(Refused::unavailable)?;
    let report = blocking(move || node.machine.store.compact(fold_all)).await;
    report.map(Json).map_err(Refused::unavailable)
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Switch {
    pub paused: bool,
}

async fn switch_compaction(State(node): Shared, Json(switch): Json<Switch>) -> Json<Switch> {
    info!(paused = switch.paused, "an operator switched compaction");
    node.machine.store.pause_compaction(switch.paused);
    Json(switch)
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChecksumQuery {
    pub bucket: String,
    pub checkpoint: Option<OpId>,
}

#[derive(Serialize, Deserialize)]
pub struct ChecksumReply {
    pub checkpoint: OpId,
    /// The bucket's checksum at that checkpoint. Absent if that part of the bucket's history has been folded on this
    /// node.
    pub checksum: Option<Checksum>,
}

async fn checksum(State(node): Shared, Query(query): Query<ChecksumQuery>) -> Answer<ChecksumReply> {
    node.cluster.barrier().await.map_err(Refused::unavailable)?;
    let store = node.machine.store.clone();
    let checkpoint = query.checkpoint.unwrap_or(store.published());
    let read = move || {
        Ok::<_, bucketsync_store::Error>((
            store.head(&query.bucket)?,
            store.checksum_at(&query.bucket, checkpoint)?,
        ))
    };
    let (head, checksum) = blocking(read).await.map_err(Refused::unavailable)?;
    if head.last_op == OpId::ZERO {
        return Err(Refused::invalid("no bucket of that name has ever had a row; `explain` shows names"));
    }
    match checksum {
        PastChecksum::Known(checksum) => Ok(Json(ChecksumReply { checkpoint, checksum: Some(checksum) })),
        PastChecksum::Folded => Ok(Json(ChecksumReply { checkpoint, checksum: None })),
        PastChecksum::Unpublished => Err(Refused::invalid(format!("{checkpoint} has not been published"))),
    }
}

#[derive(Debug, Serialize, Deserialize, clap::Subcommand)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum VotersChange {
    /// Make a running read replica a voter
    Add {
        /// Its peer address, as `status` shows it
        node: String,
    },
    /// Have a running read replica keep a voter's data, without a vote, so that it can recover the cluster
    AddLearner { node: String },
    /// Remove a voter or a learner; if it is running, it becomes a read replica
    Remove { node: String },
    /// Swap a voter for a running read replica, in one step
    Replace { old: String, new: String },
    /// Start without the voters, or the other cluster, that are gone for good
    Recover,
}

/// Answers with the voters.
async fn change_voters(State(node): Shared, Json(change): Json<VotersChange>) -> Answer<Vec<String>> {
    info!(?change, "an operator is changing the voters");
    let cluster = &node.cluster;
    let outcome = match &change {
        VotersChange::Add { node } => cluster.add_voter(node).await,
        VotersChange::AddLearner { node } => cluster.add_learner(node).await,
        VotersChange::Remove { node } => cluster.remove_voter(node).await,
        VotersChange::Replace { old, new } => cluster.replace_voter(old, new).await,
        VotersChange::Recover => cluster.recover().await,
    };
    outcome.map_err(|error| match error {
        bucketsync_cluster::Error::Refused(why) => Refused::invalid(why),
        other => Refused::unavailable(other),
    })?;
    // The change stands either way. The barrier only keeps the reply from showing the old voters.
    let _ = cluster.barrier().await;
    // A recovery is a cold start, and the caller's next move is to wait for the readiness probe.
    node.refresh_readiness();
    Ok(Json(cluster.status().voters))
}

async fn reload(State(node): Shared) -> Answer<Reloaded> {
    node::reload(&node)
        .await
        .map(Json)
        .map_err(|error| Refused::invalid(format!("nothing was reloaded: {error:#}")))
}

/// Answers with the number of tablets that have yet to leave.
async fn drain(State(node): Shared) -> Json<usize> {
    node.draining.cancel();
    Json(node.server.stats().open_streams)
}

/// Answers with the slots that were dropped.
async fn teardown(State(node): Shared) -> Answer<Vec<String>> {
    let Reply::TornDown { dropped_slots } = ask_ingest(&node, ingest::Request::Teardown).await? else {
        return Err(Refused::unexpected_reply());
    };
    node.ask_each::<()>(&node.member_names().await, Question::TornDown, NOTICE_LIMIT).await;
    Ok(Json(dropped_slots))
}

/// Answers with the slots that were dropped, or with why the source's slot is left.
async fn remove_source(State(node): Shared, Json(id): Json<String>) -> Answer<Result<Vec<String>, String>> {
    let request = ingest::Request::RemoveSource { id: id.clone() };
    let Reply::SourceRemoved { dataset } = node.ingest.request(request).await? else {
        return Err(Refused::unexpected_reply());
    };
    info!(id, "an operator removed a source");
    Ok(Json(crate::sources::leave(&node.config, &id, dataset).await.map_err(|error| error.to_string())))
}

#[derive(Deserialize)]
struct AdoptQuery {
    source: Option<String>,
}

/// Answers with the address of the database that was adopted.
async fn adopt(State(node): Shared, Query(query): Query<AdoptQuery>) -> Answer<String> {
    let request = query.source.map_or(ingest::Request::Adopt, |id| ingest::Request::AdoptSource { id });
    let Reply::Adopted { address } = ask_ingest(&node, request).await? else {
        return Err(Refused::unexpected_reply());
    };
    info!(address, "an operator adopted another database");
    Ok(Json(address))
}
