//! The answering side. Nothing that a caller sends is parsed until it has proved that it knows the secret.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use crate::failure_detector::{ConnectionWatch, FailureDetector};
use crate::{Endpoint, Message, Socket, Spawner, TrafficClass, link};

const MAX_HANDSHAKES: usize = 256;
const HANDSHAKE_TIME: Duration = Duration::from_secs(5);
/// The most calls that may be in progress on one connection.
const MAX_CALLS: usize = 1 << 16;

/// Answers the calls of one connection, concurrently.
pub trait Service: Send + Sync + 'static {
    type Request: Message;
    type Reply: Message;

    fn answer(&self, request: Self::Request) -> impl Future<Output = Self::Reply> + Send;

    /// The name of the node that sent a request, if it says. Its connection then counts among that node's signs of life.
    fn caller(_: &Self::Request) -> Option<&str> {
        None
    }
}

pub async fn serve<S: Service>(endpoint: Endpoint, service_for: impl Fn(IpAddr) -> S) {
    let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
    loop {
        let (socket, from) = match endpoint.network.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a peer");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let Ok(handshake) = handshakes.clone().try_acquire_owned() else { continue };
        let (Endpoint { credentials, detector, spawn, .. }, service) = (endpoint.clone(), service_for(from));
        let open = async move {
            match timeout(HANDSHAKE_TIME, credentials.answer(socket)).await {
                Ok(Ok((socket, class))) => {
                    spawn(class, Box::pin(answer_calls(socket, class, service, detector, spawn.clone())));
                }
                Ok(Err(error)) => tracing::debug!(%from, %error, "refused a peer"),
                Err(_) => {}
            }
            drop(handshake);
        };
        (endpoint.spawn)(TrafficClass::Control, Box::pin(open));
    }
}

async fn answer_calls<S: Service>(
    socket: Box<dyn Socket>,
    class: TrafficClass,
    service: S,
    detector: Arc<FailureDetector>,
    spawn: Spawner,
) {
    let (replies, mut outgoing) = mpsc::unbounded_channel();
    let (service, calls) = (Arc::new(service), Arc::new(Semaphore::new(MAX_CALLS)));
    let (watch, mut is_named) = (ConnectionWatch::new(detector, class), false);
    link::run(socket, &watch, &mut outgoing, |call, request| {
        let (service, replies) = (service.clone(), replies.clone());
        let request = match request {
            Ok(request) => request,
            Err(why) => {
                let why = format!("it cannot read the request, and may be too old ({why})");
                return drop(replies.send((call, Err(why))));
            }
        };
        if !is_named && let Some(caller) = S::caller(&request) {
            watch.name_peer(caller);
            is_named = true;
        }
        let Ok(permit) = calls.clone().try_acquire_owned() else {
            return drop(replies.send((call, Err("too many calls at once".into()))));
        };
        let answer = async move {
            tokio::select! {
                biased;
                () = replies.closed() => {}
                outcome = service.answer(request) => drop(replies.send((call, Ok(outcome)))),
            }
            drop(permit);
        };
        spawn(class, Box::pin(answer));
    })
    .await;
}
