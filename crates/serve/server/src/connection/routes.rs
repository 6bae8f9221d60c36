//! The protocol's HTTP endpoints, and the probes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use axum::extract::{Query, State};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, on};
use axum::{Json, Router};
use bucketsync_model::WriteRequest;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tower::ServiceExt;

use crate::Unavailable;
use crate::auth::Principal;
use crate::budget::Charge;
use crate::connection::link::{Content, Upgrade};
use crate::connection::{negotiate, request};
use crate::opening::{self, Asked};
use crate::refusal::{Reason, Refusal, excerpt};
use crate::registry::Origin;
use crate::server::Shared;
use crate::snapshot::{self, Snapshot};
use crate::write_checkpoints::repeated_request;

const STARTUP: &str = "/probes/startup";
const LIVENESS: &str = "/probes/liveness";
const READINESS: &str = "/probes/readiness";
const ROOM: &str = "/probes/room";
/// What each byte of a body adds to its time limit. A link of 32 kbit/s brings any request.
const TIME_PER_BYTE: Duration = Duration::from_micros(250);

const FOR_BROWSERS: [(HeaderName, &str); 3] = [
    (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
    (header::ACCESS_CONTROL_EXPOSE_HEADERS, "Content-Type"),
    (header::CACHE_CONTROL, "no-store"),
];

type Request = hyper::Request<Incoming>;

pub enum Answer {
    Respond(Response),
    TakeOver(Handoff),
}

pub enum Handoff {
    Stream { asked: Box<Asked>, version: Version },
    Snapshot { snapshot: Box<Snapshot>, version: Version },
    WebSocket { upgrade: Upgrade, origin: Origin },
}

enum Endpoint {
    Stream,
    Snapshot,
    WriteCheckpoint,
    CheckpointRequest,
    Probe(Probe),
}

#[derive(Clone, Copy, PartialEq)]
enum Probe {
    Alive,
    Ready,
    /// As `Ready`, but a leader fails it while it would refer every tablet. An orchestrator must not take that for a fault.
    Room,
}

/// Who sent a request, and when it began to arrive. For a connection's first, that is before the handshake.
#[derive(Clone, Copy)]
pub struct Caller {
    pub address: SocketAddr,
    pub since: Instant,
}

pub async fn answer(shared: &Shared, request: Request, caller: Caller, admin: &Router) -> Answer {
    let endpoint = match request.uri().path() {
        "/sync/stream" => Endpoint::Stream,
        "/sync/snapshot" => Endpoint::Snapshot,
        "/write-checkpoint2.json" => Endpoint::WriteCheckpoint,
        "/sync/checkpoint-request" => Endpoint::CheckpointRequest,
        STARTUP | LIVENESS => Endpoint::Probe(Probe::Alive),
        READINESS => Endpoint::Probe(Probe::Ready),
        ROOM => Endpoint::Probe(Probe::Room),
        // RSocket names the path again, so an app's endpoint may have a prefix that no proxy strips.
        _ if request.method() == Method::GET && Upgrade::of(request.headers()).is_some() => Endpoint::Stream,
        _ => return Answer::Respond(admin.clone().oneshot(request).await.into_response()),
    };
    let outcome = match (endpoint, request.method()) {
        // HAProxy's health check asks with OPTIONS, and takes any success for health.
        (Endpoint::Probe(kind), &Method::OPTIONS) if !is_preflight(&request) => Ok(probe(shared, kind)),
        (_, &Method::OPTIONS) => Ok(preflight(request.headers())),
        (Endpoint::Stream, &Method::POST | &Method::GET) => match stream(shared, request, caller).await {
            Ok(takeover) => return Answer::TakeOver(takeover),
            Err(refusal) => Err(refusal),
        },
        (Endpoint::Snapshot, &Method::POST) => match Box::pin(snapshot(shared, request)).await {
            Ok(takeover) => return Answer::TakeOver(takeover),
            Err(refusal) => Err(refusal),
        },
        (Endpoint::WriteCheckpoint, &Method::GET) => write_checkpoint(shared, request).await,
        (Endpoint::CheckpointRequest, &Method::POST) => checkpoint_request(shared, request).await,
        (Endpoint::Probe(kind), &Method::GET | &Method::HEAD) => Ok(probe(shared, kind)),
        _ => Err(Reason::NotFound.because("This path takes another method")),
    };
    Answer::Respond(response(shared, outcome))
}

pub fn response(shared: &Shared, outcome: Result<Response, Refusal>) -> Response {
    let response = outcome.unwrap_or_else(|refusal| {
        shared.count_refusal(&refusal);
        // The client waits seconds before it retries, and should hold no descriptor meanwhile.
        ([(header::CONNECTION, "close")], refusal).into_response()
    });
    // A pooled connection would go on bringing requests that the load balancer now sends elsewhere.
    let last = shared.availability.is_draining().then_some([(header::CONNECTION, "close")]);
    (FOR_BROWSERS, last, response).into_response()
}

/// The answer at a path that nothing serves. A browser may read it, so that its app hears of a wrong path and not of CORS.
pub async fn not_found(request: axum::extract::Request) -> Response {
    if is_preflight(&request) {
        return (FOR_BROWSERS, preflight(request.headers())).into_response();
    }
    let why = format!("There is nothing at {}. A proxy must strip any prefix", excerpt(request.uri().path()));
    (FOR_BROWSERS, Reason::NotFound.because(why)).into_response()
}

/// Whether a browser asks if it may send a request.
pub fn is_preflight<B>(request: &hyper::Request<B>) -> bool {
    request.method() == Method::OPTIONS
        && request.headers().contains_key(header::ACCESS_CONTROL_REQUEST_METHOD)
}

/// Any origin may send any header: a request is authorised by its token, which a browser never adds by itself.
fn preflight(headers: &HeaderMap) -> Response {
    let usual = HeaderValue::from_static("Content-Type, Authorization, User-Agent, X-User-Agent");
    let asked = headers.get(header::ACCESS_CONTROL_REQUEST_HEADERS).cloned();
    let allowed = [
        (header::ACCESS_CONTROL_ALLOW_METHODS, HeaderValue::from_static("GET,HEAD,POST")),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, asked.unwrap_or(usual)),
        (header::ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("3600")),
    ];
    (StatusCode::NO_CONTENT, allowed).into_response()
}

pub fn probes(shared: Arc<Shared>) -> Router {
    let methods = MethodFilter::GET.or(MethodFilter::OPTIONS);
    let route = |kind| on(methods, async move |State(shared): State<Arc<Shared>>| probe(&shared, kind));
    Router::new()
        .route(STARTUP, route(Probe::Alive))
        .route(LIVENESS, route(Probe::Alive))
        .route(READINESS, route(Probe::Ready))
        .route(ROOM, route(Probe::Room))
        .with_state(shared)
}

fn probe(shared: &Shared, kind: Probe) -> Response {
    let life = shared.heartbeat.check();
    let passes_anyway = kind == Probe::Alive && life.is_ok();
    let mut readiness = life.and(shared.readiness());
    if let (Probe::Room, Some(why)) = (kind, shared.overload.decisions().no_room) {
        readiness = readiness.and(Err(Unavailable(why.to_string())));
    }
    let now = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    let mut body = json!({"ready": readiness.is_ok(), "started": true, "touched_at": now});
    let Err(why) = readiness else { return Json(body).into_response() };
    body["reason"] = why.0.into();
    (if passes_anyway { StatusCode::OK } else { StatusCode::BAD_REQUEST }, Json(body)).into_response()
}

async fn stream(shared: &Shared, request: Request, caller: Caller) -> Result<Handoff, Refusal> {
    let ((head, body), Caller { address, since: waits_since }) = (request.into_parts(), caller);
    let headers = &head.headers;
    let user_agent = excerpt(user_agent(headers)).into();
    let origin = |transport| Origin {
        address,
        transport,
        user_agent,
        arrived: Instant::now(),
        waits_since,
        is_far: false,
    };

    if head.method == Method::GET {
        let not_an_upgrade = || Reason::BadRequest.because("A stream needs a POST or a WebSocket upgrade");
        let upgrade = Upgrade::of(headers).ok_or_else(not_an_upgrade)?;
        return Ok(Handoff::WebSocket { upgrade, origin: origin("websocket") });
    }
    let origin = origin("http");
    let mut admission = opening::admit(shared).await?;
    let identity = shared.credentials.authenticate(text(headers, header::AUTHORIZATION)).await?;
    admission.assign(shared, &identity)?;
    let (request, charge) = json_body(shared, body, &identity).await?;
    let (format, encoding) =
        (negotiate::format(headers), negotiate::encoding(headers, shared.downloads.is_crowded()));
    let asked = Box::new(Asked { admission, origin, identity, request, charge, format, encoding });
    Ok(Handoff::Stream { asked, version: head.version })
}

async fn snapshot(shared: &Shared, request: Request) -> Result<Handoff, Refusal> {
    let (head, body) = request.into_parts();
    // Unlike a stream, it cannot be referred to another node.
    shared.availability.readiness()?;
    let mut admission = opening::admit(shared).await?;
    let identity = shared.credentials.authenticate(text(&head.headers, header::AUTHORIZATION)).await?;
    admission.assign(shared, &identity)?;
    let wanted = json_body(shared, body, &identity).await?;
    let snapshot =
        snapshot::build(shared, admission, identity, wanted, negotiate::encoding(&head.headers, false))
            .await?;
    Ok(Handoff::Snapshot { snapshot: snapshot.into(), version: head.version })
}

async fn write_checkpoint(shared: &Shared, request: Request) -> Result<Response, Refusal> {
    #[derive(Deserialize)]
    struct Parameters {
        #[serde(default)]
        client_id: String,
    }

    let (head, _) = request.into_parts();
    let identity = shared.credentials.authenticate(text(&head.headers, header::AUTHORIZATION)).await?;
    let Query(Parameters { client_id }) =
        Query::try_from_uri(&head.uri).map_err(|error| Reason::BadRequest.because(error.body_text()))?;
    let number = record_write_checkpoint(shared, identity, client_id, WriteRequest::Assign).await?;
    Ok(Json(json!({"data": {"write_checkpoint": number.to_string()}})).into_response())
}

async fn checkpoint_request(shared: &Shared, request: Request) -> Result<Response, Refusal> {
    #[derive(Deserialize)]
    struct Wanted {
        client_id: String,
        checkpoint_request_id: Value,
    }

    let (head, body) = request.into_parts();
    let identity = shared.credentials.authenticate(text(&head.headers, header::AUTHORIZATION)).await?;
    let (Wanted { client_id, checkpoint_request_id: id }, _charge) =
        json_body(shared, body, &identity).await?;
    let requested = (id.as_i64().or_else(|| id.as_str()?.parse().ok()))
        .filter(|&id| id >= 1)
        .ok_or_else(|| Reason::BadRequest.because("`checkpoint_request_id` must be from 1 to 2^63-1"))?;
    let number =
        record_write_checkpoint(shared, identity, client_id, WriteRequest::Choose(requested as u64)).await?;
    Ok(Json(json!({"data": {"checkpoint_request_id": number.to_string()}})).into_response())
}

async fn record_write_checkpoint(
    shared: &Shared,
    Principal { user_id, issued_unix_ms, .. }: Principal,
    client_id: String,
    request: WriteRequest,
) -> Result<u64, Refusal> {
    opening::check_client_id(&client_id)?;
    // Only a refused token fails. A revoked device gets its number, since an SDK ends its stream if a checkpoint request fails.
    crate::auth::revocation::is_revoked(shared.hub.store(), (&user_id, &client_id), issued_unix_ms)?;
    let recorded =
        shared.availability.ask(shared.backend.write_checkpoint(user_id.clone(), client_id.clone(), request));
    let answer = async {
        match request {
            WriteRequest::Choose(number) => {
                repeated_request::answer(shared, (&user_id, &client_id), number, recorded).await
            }
            _ => recorded.await,
        }
    };
    let number = shared.places.lend(shared.budget.user(&user_id), answer).await?;
    shared.metrics.write_checkpoints.fetch_add(1, Relaxed);
    Ok(number)
}

fn user_agent(headers: &HeaderMap) -> &str {
    let agent = text(headers, HeaderName::from_static("x-user-agent")).or(text(headers, header::USER_AGENT));
    agent.unwrap_or_default()
}

fn text(headers: &HeaderMap, name: HeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}

async fn json_body<T: DeserializeOwned + Send + 'static>(
    shared: &Shared,
    mut body: Incoming,
    identity: &Principal,
) -> Result<(T, Charge), Refusal> {
    let mut charge = Charge::new(shared.budget.user(&identity.user_id));
    let limit = shared.limits.max_request_bytes;
    let too_large = || Reason::TooLarge.because(format!("The request's body is over {limit} bytes"));
    if body.size_hint().lower() > limit as u64 {
        return Err(too_large());
    }
    let late = |_| Reason::TooSlow.because("The request's body did not arrive in time");
    let latest = || tokio::time::Instant::now() + shared.timeouts.request;
    let (mut bytes, mut deadline) = (Vec::new(), latest());
    while let Some(frame) = tokio::time::timeout_at(deadline, body.frame()).await.map_err(late)? {
        let frame = frame.map_err(|_| Reason::BadRequest.because("The request's body is cut off"))?;
        let piece = frame.into_data().unwrap_or_default();
        // A quick start saves no time for later, since the request holds a stream's place.
        deadline = latest().min(deadline + TIME_PER_BYTE * piece.len() as u32);
        bytes.extend_from_slice(&piece);
        if bytes.len() > limit {
            return Err(too_large());
        }
        request::charge_for(&mut charge, bytes.len())?;
    }
    request::parse(shared, charge, Content { bytes: bytes.into(), is_bson: false }).await
}
