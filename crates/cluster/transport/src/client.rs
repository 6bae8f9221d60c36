//! The calling side. A request is sent at most once: when a connection ends, its calls fail.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::codec::Decoded;
use crate::failure_detector::ConnectionWatch;
use crate::{CallError, Endpoint, Message, TrafficClass, link};

type Outcome<Reply> = Result<Reply, CallError>;

struct Calls<Reply> {
    waiting: BTreeMap<u64, oneshot::Sender<Outcome<Reply>>>,
    count: u64,
}

struct Connection<Request, Reply> {
    requests: mpsc::UnboundedSender<(u64, Request)>,
    calls: Arc<Mutex<Calls<Reply>>>,
}

/// Connections to other nodes, made when first needed. They run where `spawn` puts them, whoever calls.
pub struct Peers<Request, Reply> {
    endpoint: Endpoint,
    connections: Mutex<BTreeMap<(String, TrafficClass), Connection<Request, Reply>>>,
}

impl<Request: Message, Reply: Message> Peers<Request, Reply> {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, connections: Mutex::default() }
    }

    pub async fn call(&self, name: &str, class: TrafficClass, request: Request) -> Outcome<Reply> {
        let (sender, outcome) = oneshot::channel();
        {
            let mut connections = self.connections.lock();
            let key = (name.to_owned(), class);
            if connections.get(&key).is_none_or(|connection| connection.requests.is_closed()) {
                connections.retain(|_, connection| !connection.requests.is_closed());
                connections.insert(key.clone(), self.connect(name, class));
            }
            let connection = &connections[&key];
            let mut calls = connection.calls.lock();
            calls.count += 1;
            let call = calls.count;
            if connection.requests.send((call, request)).is_ok() {
                calls.waiting.insert(call, sender);
            } else {
                drop(sender);
            }
        }
        outcome.await.unwrap_or_else(|_| Err(CallError::Failed(format!("{name}: the connection closed"))))
    }

    pub fn hang_up(&self, name: &str, class: TrafficClass) {
        self.connections.lock().remove(&(name.to_owned(), class));
    }

    fn connect(&self, name: &str, class: TrafficClass) -> Connection<Request, Reply> {
        let Endpoint { network, credentials, detector, spawn } = self.endpoint.clone();
        let watch = ConnectionWatch::new(detector, class);
        watch.name_peer(name);
        let (requests, mut outgoing) = mpsc::unbounded_channel();
        let connection =
            Connection { requests, calls: Arc::new(Calls { waiting: BTreeMap::new(), count: 0 }.into()) };
        let mut line = CallsGuard { name: name.to_owned(), calls: connection.calls.clone(), ended: None };
        spawn(
            class,
            Box::pin(async move {
                let dial = async { credentials.call(network.connect(&line.name).await?, class).await };
                let dialled = tokio::select! {
                    biased;
                    dialled = dial => dialled,
                    () = watch.no_answer(Instant::now()) => Err(io::Error::new(io::ErrorKind::TimedOut, "no answer")),
                };
                let ended = match dialled {
                    Ok(socket) => {
                        link::run(socket, &watch, &mut outgoing, |call, outcome| line.finish(call, outcome))
                            .await
                    }
                    Err(error) => error,
                };
                outgoing.close();
                line.ended = Some(ended);
                drop(line);
            }),
        );
        connection
    }
}

/// Held by a connection's task. Dropping it fails the calls that are still waiting.
struct CallsGuard<Reply> {
    name: String,
    calls: Arc<Mutex<Calls<Reply>>>,
    ended: Option<io::Error>,
}

impl<Reply> CallsGuard<Reply> {
    fn finish(&self, call: u64, outcome: Decoded<Result<Reply, String>>) {
        let outcome = outcome.unwrap_or_else(|why| {
            Err(format!("this node cannot read its reply, and may be too old ({why})"))
        });
        if let Some(caller) = self.calls.lock().waiting.remove(&call) {
            let _ = caller.send(outcome.map_err(|why| CallError::Failed(format!("{}: {why}", self.name))));
        }
    }
}

impl<Reply> Drop for CallsGuard<Reply> {
    fn drop(&mut self) {
        let error = self
            .ended
            .as_ref()
            .map_or(CallError::Stopped, |why| CallError::Failed(format!("{}: {why}", self.name)));
        for caller in std::mem::take(&mut self.calls.lock().waiting).into_values() {
            let _ = caller.send(Err(error.clone()));
        }
    }
}
