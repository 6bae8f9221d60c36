//! Connections in memory that behave like TCP: bytes arrive in order and late, a blocked link holds them
//! until it heals, and a connection can be reset.
//!
//! A dying runtime drops its sockets in an order that depends on every task the process has ever spawned.
//! So nothing here depends on the order of writes: each end has its own dice, and pipes are served by id.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bucketsync_cluster::Archive;
use bucketsync_cluster::host::{DirectReads, Exports, Network, Socket};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

/// These addresses are labels. Nothing here opens a socket.
pub fn address(node: usize) -> SocketAddr {
    (Ipv4Addr::new(192, 0, 2, node as u8), 7000).into()
}

/// The node with this name. One that has no peers goes by another, and is the only node.
pub fn node_named(name: &str) -> usize {
    name.parse::<std::net::SocketAddrV4>().map_or(0, |address| address.ip().octets()[3].into())
}

type Accepted = (Box<dyn Socket>, IpAddr);

/// One direction of a connection.
#[derive(Default)]
struct Pipe {
    /// Each with its time of arrival. `None` closes the pipe.
    in_flight: VecDeque<(u64, Option<Vec<u8>>)>,
    arrived: VecDeque<u8>,
    is_closed: bool,
    reader: Option<Waker>,
}

type SharedPipe = Arc<Mutex<Pipe>>;

struct State {
    now: u64,
    rng: SmallRng,
    /// Pipes with something in flight, by id, each with its sender and receiver.
    busy: BTreeMap<u64, (usize, usize, SharedPipe)>,
    listeners: BTreeMap<usize, mpsc::UnboundedSender<Accepted>>,
    exports: BTreeMap<usize, Exports>,
    weather: Weather,
    /// The nodes that have dialled any other.
    callers: BTreeSet<usize>,
}

#[derive(Default)]
pub struct Weather {
    /// Senders and receivers between which nothing passes.
    pub blocked: BTreeSet<(usize, usize)>,
    /// Callers and the nodes that they cannot call. Calls the other way still work.
    pub firewalled: BTreeSet<(usize, usize)>,
    /// Machines without power, which do not even refuse or close connections.
    pub dark: BTreeSet<usize>,
    /// The most milliseconds by which bytes are delayed.
    pub delay: u64,
    /// The chance that a write resets its connection, and also that one of its bits is flipped.
    pub noise: f64,
    /// Machines whose links are full, each with the milliseconds of its queue and the chance that a packet is lost there.
    pub congested: BTreeMap<usize, (u64, f64)>,
}

impl Weather {
    /// What full links add to a write. A lost packet is sent again after a round trip and TCP's least timeout.
    fn hold_up(&self, ends: [usize; 2], rng: &mut SmallRng) -> u64 {
        let links = || ends.iter().filter_map(|end| self.congested.get(end));
        let queue: u64 = links().map(|(queue, _)| queue).sum();
        let losses = (0..).take_while(|_| links().any(|&(_, loss)| rng.random_bool(loss))).count() as u64;
        queue + losses * (200 + 2 * queue)
    }

    fn passes(&self, from: usize, to: usize) -> bool {
        !self.blocked.contains(&(from, to)) && !self.dark.contains(&from) && !self.dark.contains(&to)
    }
}

#[derive(Clone)]
pub struct SimNetwork(Arc<Mutex<State>>);

impl SimNetwork {
    pub fn new(seed: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        let state = State {
            now: 0,
            rng,
            busy: BTreeMap::new(),
            listeners: BTreeMap::new(),
            exports: BTreeMap::new(),
            weather: Weather::default(),
            callers: BTreeSet::new(),
        };
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn weather<T>(&self, change: impl FnOnce(&mut Weather) -> T) -> T {
        change(&mut self.0.lock().weather)
    }

    pub fn has_called_another(&self, node: usize) -> bool {
        self.0.lock().callers.contains(&node)
    }

    pub fn listen(&self, node: usize) -> Arc<dyn Network> {
        let (sender, accepted) = mpsc::unbounded_channel();
        self.0.lock().listeners.insert(node, sender);
        Arc::new(Port { network: self.clone(), node, accepted: accepted.into() })
    }

    pub fn direct_reads(&self, node: usize, archive: Archive) -> Arc<dyn DirectReads> {
        Arc::new(Shortcut { network: self.clone(), node, archive })
    }

    /// Delivers what is due.
    pub fn advance_to(&self, now: u64) {
        let state = &mut *self.0.lock();
        state.now = now;
        state.busy.retain(|_, (from, to, pipe)| {
            let mut pipe = pipe.lock();
            while state.weather.passes(*from, *to)
                && let Some((_, bytes)) = pipe.in_flight.pop_front_if(|(due, _)| *due <= now)
            {
                match bytes {
                    Some(bytes) if !pipe.is_closed => pipe.arrived.extend(bytes),
                    _ => pipe.is_closed = true,
                }
                pipe.reader.take().into_iter().for_each(Waker::wake);
            }
            !pipe.in_flight.is_empty()
        });
    }
}

struct Shortcut {
    network: SimNetwork,
    node: usize,
    archive: Archive,
}

impl DirectReads for Shortcut {
    fn archive(&self) -> Archive {
        self.archive.clone()
    }

    fn offer(&self, own: Exports) {
        self.network.0.lock().exports.insert(self.node, own);
    }

    fn background_delay(&self) -> std::time::Duration {
        std::time::Duration::from_millis(400)
    }

    fn reach(&self, peer: &str) -> Option<Exports> {
        let (State { exports, weather, .. }, peer) = (&*self.network.0.lock(), node_named(peer));
        exports
            .get(&peer)
            .filter(|_| weather.passes(self.node, peer) && weather.passes(peer, self.node))
            .cloned()
    }
}

struct Port {
    network: SimNetwork,
    node: usize,
    accepted: tokio::sync::Mutex<mpsc::UnboundedReceiver<Accepted>>,
}

impl Network for Port {
    fn local_addr(&self) -> SocketAddr {
        address(self.node)
    }

    fn accept(&self) -> BoxFuture<'_, io::Result<Accepted>> {
        Box::pin(async { Ok(self.accepted.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected)?) })
    }

    fn connect<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Socket>>> {
        Box::pin(async move {
            let Ok(SocketAddr::V4(target)) = name.parse() else {
                return Err(io::ErrorKind::InvalidInput.into());
            };
            let (from, to) = (self.node, usize::from(target.ip().octets()[3]));
            self.network.0.lock().callers.extend((from != to).then_some(from));
            while !self.network.weather(|weather| weather.passes(from, to) && weather.passes(to, from)) {
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            }
            let listener = self.network.0.lock().listeners.get(&to).cloned();
            let listener =
                listener.filter(|_| !self.network.weather(|it| it.firewalled.contains(&(from, to))));
            let listener = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
            let (there, back) = (SharedPipe::default(), SharedPipe::default());
            let call = (from, to);
            let end = |from, to, outgoing, incoming| {
                let (network, id) = (self.network.clone(), self.network.0.lock().rng.random());
                Box::new(End {
                    network,
                    id,
                    rng: SmallRng::seed_from_u64(id),
                    call,
                    from,
                    to,
                    outgoing,
                    incoming,
                })
            };
            let _ = listener.send((end(to, from, back.clone(), there.clone()), address(from).ip()));
            Ok(end(from, to, there, back) as Box<dyn Socket>)
        })
    }

    fn close(&self) {
        let listener = self.network.0.lock().listeners.remove(&self.node);
        drop(listener);
    }
}

struct End {
    network: SimNetwork,
    id: u64,
    rng: SmallRng,
    /// Who opened the connection, and to whom.
    call: (usize, usize),
    from: usize,
    to: usize,
    outgoing: SharedPipe,
    incoming: SharedPipe,
}

impl End {
    fn send(&mut self, mut bytes: Option<Vec<u8>>) {
        let (State { now, busy, weather, .. }, rng) = (&mut *self.network.0.lock(), &mut self.rng);
        if let Some(bytes) = bytes.as_mut().filter(|_| rng.random_bool(weather.noise)) {
            let at = rng.random_range(0..bytes.len());
            bytes[at] ^= 1 << rng.random_range(0..8);
        }
        let mut pipe = self.outgoing.lock();
        busy.insert(self.id, (self.from, self.to, self.outgoing.clone()));
        let due = *now + rng.random_range(0..=weather.delay) + weather.hold_up([self.from, self.to], rng);
        let is_open = !weather.firewalled.contains(&self.call);
        pipe.in_flight.push_back((due, bytes.filter(|_| !rng.random_bool(weather.noise) && is_open)));
    }
}

impl Drop for End {
    fn drop(&mut self) {
        self.send(None);
    }
}

impl AsyncRead for End {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut pipe = self.incoming.lock();
        if pipe.arrived.is_empty() && !pipe.is_closed {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let count = into.remaining().min(pipe.arrived.len());
        Poll::Ready(
            io::Read::read_exact(&mut pipe.arrived, into.initialize_unfilled_to(count))
                .map(|()| into.advance(count)),
        )
    }
}

impl AsyncWrite for End {
    fn poll_write(mut self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if !bytes.is_empty() {
            self.send(Some(bytes.to_vec()));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
