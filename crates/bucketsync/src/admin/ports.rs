//! Ports for operators alone. They answer while the client port is full, and until a drained node exits.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tracing::warn;

use super::metrics;
use super::routes::routes;
use crate::node::Node;

/// So that these ports cannot use up the files that tablets need.
const MAX_CONNECTIONS: usize = 64;
/// Further connections get one answer each, and only to a probe. A balancer cuts a node's streams if its probes go unanswered.
const SPARE_CONNECTIONS: usize = 16;
const SPARE_LIMIT: Duration = Duration::from_millis(500);
/// For a request's head, and so for an idle connection.
const HEAD_LIMIT: Duration = Duration::from_secs(10);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// The first byte of a TLS handshake.
const TLS_HANDSHAKE: u8 = 22;

/// `--admin-listen`: the admin routes and the probes, with the client port's TLS.
///
/// The probes are also answered without it. They take no token and hold no secret, and a fleet's balancers ask hundreds of
/// times a second, each time on a new connection.
pub async fn serve_admin(node: &Arc<Node>, listener: Option<TcpListener>) {
    let Some(listener) = listener else { return };
    let (all, probes) = (routes(node.clone()).merge(node.server.probes()), node.server.probes());
    let server = node.server.clone();
    let plain = probes.clone().fallback(async || (StatusCode::BAD_REQUEST, "this path needs https://"));
    let serve = move |tcp: TcpStream, routes, is_spare| {
        let (server, plain) = (server.clone(), plain.clone());
        async move {
            let mut first = [0];
            let Ok(Ok(1)) = timeout(HEAD_LIMIT, tcp.peek(&mut first)).await else { return };
            if server.has_tls() && first != [TLS_HANDSHAKE] {
                answer(tcp, plain, is_spare).await;
            } else if let Some(socket) = server.secure(tcp).await {
                answer(socket, routes, is_spare).await;
            }
        }
    };
    // In a task of its own, since the node's upkeep can wait for the disk.
    let _ = AbortOnDropHandle::new(tokio::spawn(accept(listener, all, probes, serve))).await;
}

/// `telemetry.prometheus_port`: `/metrics` alone, in plain HTTP and with no token, for a scraper on a private
/// network. A node that cannot have the port still serves tablets.
pub async fn serve_metrics(node: &Arc<Node>) {
    let Some(port) = node.config.metrics_port else { return };
    let listener = match TcpListener::bind((node.address.ip(), port)).await {
        Ok(listener) => listener,
        Err(error) => return warn!("cannot listen on telemetry.prometheus_port {port}: {error}"),
    };
    let routes = Router::new().route("/metrics", get(metrics::get)).with_state(node.clone());
    accept(listener, routes, Router::new(), answer).await;
}

/// `serve` is told whether the connection is a spare one, and is then given `spare_routes`.
async fn accept<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    routes: Router,
    spare_routes: Router,
    serve: impl Fn(TcpStream, Router, bool) -> F,
) {
    let spare_routes = spare_routes.fallback(async || {
        (StatusCode::SERVICE_UNAVAILABLE, "this port has too many connections; try again")
    });
    let (mut connections, mut spares) = (JoinSet::new(), JoinSet::new());
    loop {
        if spares.len() >= SPARE_CONNECTIONS {
            spares.join_next().await;
        }
        let Ok((tcp, _)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        if connections.len() < MAX_CONNECTIONS {
            connections.spawn(serve(tcp, routes.clone(), false));
        } else {
            spares.spawn(timeout(SPARE_LIMIT, serve(tcp, spare_routes.clone(), true)));
        }
    }
}

async fn answer(socket: impl AsyncRead + AsyncWrite + Unpin, routes: Router, is_spare: bool) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_LIMIT).keep_alive(!is_spare);
    let _ = http.serve_connection(TokioIo::new(socket), TowerToHyperService::new(routes)).await;
}
