//! Ports for operators alone. They answer while the client port is full, and until a drained node exits.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tracing::warn;

use super::metrics;
use super::routes::routes;
use crate::node::Node;

/// Further connections wait, so that these ports cannot use up the files that tablets need.
const MAX_CONNECTIONS: usize = 64;
/// For a request's head, and so for an idle connection.
const HEAD_LIMIT: Duration = Duration::from_secs(10);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// `--admin-listen`: the admin routes and the probes, with the client port's TLS.
pub async fn serve_admin(node: &Arc<Node>, listener: Option<TcpListener>) {
    let Some(listener) = listener else { return };
    let routes = routes(node.clone()).merge(node.server.probes());
    accept(listener, |tcp| {
        let (server, routes) = (node.server.clone(), routes.clone());
        async move {
            if let Some(socket) = server.secure(tcp).await {
                answer(socket, routes).await;
            }
        }
    })
    .await;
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
    accept(listener, |tcp| answer(tcp, routes.clone())).await;
}

async fn accept<F: Future<Output = ()> + Send + 'static>(
    listener: TcpListener,
    serve: impl Fn(TcpStream) -> F,
) {
    let mut connections = JoinSet::new();
    loop {
        if connections.len() >= MAX_CONNECTIONS {
            connections.join_next().await;
        }
        match listener.accept().await {
            Ok((tcp, _)) => drop(connections.spawn(serve(tcp))),
            Err(_) => sleep(ACCEPT_PAUSE).await,
        }
    }
}

async fn answer(socket: impl AsyncRead + AsyncWrite + Unpin, routes: Router) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(HEAD_LIMIT);
    let _ = http.serve_connection(TokioIo::new(socket), TowerToHyperService::new(routes)).await;
}
