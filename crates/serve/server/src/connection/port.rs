//! Accepts connections, and runs each in a task of its own: its handshake, its requests, and then its stream.

use std::future::poll_fn;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::connection::http;
use crate::connection::routes::Caller;
use crate::connection::socket::{self, Socket};
use crate::connection::tls::TlsStream;
use crate::connection::write_batch::BatchedTcp;
use crate::pump::Pump;
use crate::refusal::Reason;
use crate::server::Shared;
use crate::stats::metrics::{Metrics, Share};

/// A client that has closed its side after waiting this long has left. Before, it may merely have said all that it has to.
const LONG_HANDSHAKE_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Port {
    closed: CancellationToken,
}

impl Port {
    /// Connections that the kernel has accepted are still served.
    pub fn close(&self) {
        self.closed.cancel();
    }
}

/// Until the port is [closed](Port::close).
pub async fn accept(shared: &Arc<Shared>, listener: TcpListener, admin: Router) {
    let Port { closed } = &shared.port;
    let _open = shared.metrics.unanswered.add(1);
    let Metrics { sockets, streams, .. } = &*shared.metrics;
    let has_room = || shared.budget.has_room_beside(sockets.get().saturating_sub(streams.get()));
    let take = |(tcp, address)| match has_room()
        .then(|| sockets.add_one_below(shared.places.descriptors.max_sockets()))
        .flatten()
    {
        Some(counted) => {
            let unanswered = shared.metrics.unanswered.add(1);
            tokio::spawn(connection(shared.clone(), tcp, address, admin.clone(), counted, unanswered));
        }
        None => turn_away(shared, tcp),
    };
    while !closed.is_cancelled()
        && let Some(accepted) = closed.run_until_cancelled(listener.accept()).await
    {
        match accepted {
            Ok(connection) => take(connection),
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!("could not accept a connection: {error}");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
    socket::close_listener(listener).await.into_iter().for_each(take);
}

/// With no descriptor, memory or time to spare, the request is not even read.
fn turn_away(shared: &Shared, tcp: TcpStream) {
    shared.metrics.refused.count(Reason::Overloaded.name());
    if let (None, Ok(mut tcp)) = (shared.credentials.tls(), tcp.into_std()) {
        let _ =
            tcp.write(b"HTTP/1.1 429 Too Many Requests\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
    }
}

async fn connection(
    shared: Arc<Shared>,
    tcp: TcpStream,
    address: SocketAddr,
    admin: Router,
    _counted: Share,
    unanswered: Share,
) {
    // Boxed, so that its kilobytes are freed and are no part of the task that lives on.
    let Some(pump) = Box::pin(until_stream(&shared, tcp, address, admin, unanswered)).await else { return };
    pump.run(&shared.streaming).await;
}

async fn until_stream(
    shared: &Shared,
    tcp: TcpStream,
    address: SocketAddr,
    admin: Router,
    unanswered: Share,
) -> Option<Box<Pump>> {
    timeout(shared.timeouts.request, tcp.readable()).await.ok()?.ok()?;
    let asked = Instant::now();
    let mut pass = Some(shared.overload.gate.handshake().await);
    if asked.elapsed() > LONG_HANDSHAKE_WAIT {
        if socket::has_hung_up(&tcp) {
            return None;
        }
        if shared.overload.decisions().drops_handshakes {
            turn_away(shared, tcp);
            return None;
        }
    }
    let mut serving = pin!(async {
        let socket = secure(shared, tcp, shared.overload.decisions().write_delay).await?;
        http::serve(shared, socket, Caller { address, since: asked }, &admin, unanswered).await
    });
    // The first poll does the costly part of a handshake. Later ones can come no faster than the first ones did.
    poll_fn(|cx| (serving.as_mut().poll(cx), pass.take()).0).await
}

/// Gives a connection the port's TLS, if it has any. None if the handshake fails. Its first write may wait for `delay`, in a batch
/// that the tablets' threads send.
pub async fn secure(shared: &Shared, tcp: TcpStream, delay: Duration) -> Option<Socket> {
    let mut tcp = BatchedTcp::new(tcp);
    let Some(tls) = shared.credentials.tls() else { return Some(Socket::Left(tcp)) };
    // The client answers with three packets, so those come in a burst too.
    if !delay.is_zero() {
        tcp.batch_next_write(Some((&shared.streaming.other_writes, delay)));
    }
    let handshake = timeout(shared.timeouts.request, Box::pin(TlsStream::accept(tls, tcp)));
    Some(Socket::Right(handshake.await.ok()?.ok()?))
}
