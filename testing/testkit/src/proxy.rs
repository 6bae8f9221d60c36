//! A TCP proxy that misbehaves on request.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, sleep_until};

#[derive(Clone, Copy, Debug)]
struct Conditions {
    target: SocketAddr,
    /// A connection ends when this changes.
    cuts: u64,
    refusing: bool,
    stalled: bool,
    bytes_per_second: Option<u64>,
    /// Bytes a second for all downloads together, and the delay of each request.
    shared_link: Option<(u64, Duration)>,
    cut_after: Option<u64>,
    stall_after: Option<u64>,
    round_trip: Option<Duration>,
}

/// Forwards loopback connections to a target. Dropping it closes them all.
#[derive(Debug)]
pub struct Proxy {
    address: SocketAddr,
    conditions: watch::Sender<Conditions>,
    downloaded: Arc<AtomicU64>,
    acceptor: JoinHandle<()>,
}

impl Proxy {
    pub async fn start(target: SocketAddr) -> io::Result<Self> {
        Self::start_at((Ipv4Addr::LOCALHOST, 0).into(), target).await
    }

    pub async fn start_at(address: SocketAddr, target: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind(address).await?;
        let address = listener.local_addr()?;
        let (conditions, watched) = watch::channel(Conditions {
            target,
            cuts: 0,
            refusing: false,
            stalled: false,
            bytes_per_second: None,
            shared_link: None,
            cut_after: None,
            stall_after: None,
            round_trip: None,
        });
        let downloaded = Arc::default();
        let acceptor = tokio::spawn(accept(
            listener,
            Link {
                conditions: watched,
                downloaded: Arc::clone(&downloaded),
                free_at: Arc::new(Instant::now().into()),
            },
        ));
        Ok(Self { address, conditions, downloaded, acceptor })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Bytes passed from the target to clients so far.
    pub fn downloaded(&self) -> u64 {
        self.downloaded.load(Ordering::Relaxed)
    }

    /// Closes the open connections. New ones are accepted.
    pub fn cut(&self) {
        self.conditions.send_modify(|now| now.cuts += 1);
    }

    /// Closes each new connection once it has passed this many bytes to its client.
    pub fn cut_after(&self, bytes: Option<u64>) {
        self.conditions.send_modify(|now| now.cut_after = bytes);
    }

    /// Has each new connection pass no more than this many bytes to its client, and stay open.
    pub fn stall_after(&self, bytes: Option<u64>) {
        self.conditions.send_modify(|now| now.stall_after = bytes);
    }

    /// While set, connections are closed, both the open ones and new ones.
    pub fn refuse(&self, refusing: bool) {
        // The cut reaches a connection whose task does not run until the refusal is over.
        self.conditions
            .send_modify(|now| (now.refusing, now.cuts) = (refusing, now.cuts + u64::from(refusing)));
    }

    /// While set, connections stay open and nothing passes in either direction.
    pub fn stall(&self, stalled: bool) {
        self.conditions.send_modify(|now| now.stalled = stalled);
    }

    /// Limits each direction of each connection.
    pub fn throttle(&self, bytes_per_second: Option<u64>) {
        self.conditions.send_modify(|now| now.bytes_per_second = bytes_per_second);
    }

    /// Makes all downloads queue for one link, and delays what clients send.
    pub fn share_link(&self, bytes_per_second: u64, delay: Duration) {
        self.conditions.send_modify(|now| now.shared_link = Some((bytes_per_second, delay)));
    }

    /// Puts the target this far from new connections, which also take a round trip to open. Only a cut or a refusal
    /// affects those.
    pub fn distance(&self, round_trip: Duration) {
        self.conditions.send_modify(|now| now.round_trip = Some(round_trip));
    }

    /// Sends new connections elsewhere, as a load balancer would.
    pub fn retarget(&self, target: SocketAddr) {
        self.conditions.send_modify(|now| now.target = target);
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.acceptor.abort();
    }
}

async fn accept(listener: TcpListener, link: Link) {
    let mut connections = JoinSet::new();
    while let Ok((client, _)) = listener.accept().await {
        while connections.try_join_next().is_some() {}
        let start = *link.conditions.borrow();
        connections.spawn(link.clone().carry(client, start));
    }
}

/// A connection's view of its proxy.
#[derive(Clone)]
struct Link {
    conditions: watch::Receiver<Conditions>,
    downloaded: Arc<AtomicU64>,
    /// When the shared link will have passed all that is queued.
    free_at: Arc<Mutex<Instant>>,
}

impl Link {
    fn queue(&self, time: Duration) -> Instant {
        let mut free_at = self.free_at.lock().expect("no holder panics");
        // Timers are late, which must not cost the link its time.
        *free_at = (*free_at).max(Instant::now() - Duration::from_millis(2)) + time;
        *free_at
    }

    async fn carry(self, mut client: TcpStream, start: Conditions) -> io::Result<()> {
        let forward = async {
            let mut server = TcpStream::connect(start.target).await?;
            client.set_nodelay(true)?;
            server.set_nodelay(true)?;
            let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
            if let Some(round_trip) = start.round_trip {
                tokio::time::sleep(round_trip).await;
                let one_way = round_trip / 2;
                return tokio::try_join!(
                    delay(from_client, to_server, one_way),
                    delay(from_server, to_client, one_way)
                );
            }
            let download = async {
                let limit = start.stall_after.or(start.cut_after);
                let ended = self.pump(from_server, to_client, limit, Some(&self.downloaded)).await;
                if start.stall_after.is_some() { std::future::pending().await } else { ended }
            };
            tokio::try_join!(self.pump(from_client, to_server, None, None), download)
        };
        let mut conditions = self.conditions.clone();
        tokio::select! {
            biased;
            _ = conditions.wait_for(|now| now.refusing || now.cuts != start.cuts) => Ok(()),
            result = forward => result.map(drop),
        }
    }

    async fn pump(
        &self,
        mut from: ReadHalf<'_>,
        mut to: WriteHalf<'_>,
        cut_after: Option<u64>,
        counter: Option<&AtomicU64>,
    ) -> io::Result<()> {
        let mut conditions = self.conditions.clone();
        let mut buffer = vec![0; 16 * 1024];
        let mut remaining = cut_after.unwrap_or(u64::MAX);
        while remaining > 0 {
            // A throttled link passes a twentieth of a second's worth at a time.
            let slice =
                conditions.borrow().bytes_per_second.map_or(u64::MAX, |rate| rate.div_ceil(20).max(1));
            let length = (&mut from).take(remaining.min(slice)).read(&mut buffer).await?;
            let now = *conditions.wait_for(|now| !now.stalled).await.map_err(io::Error::other)?;
            if length == 0 {
                return to.shutdown().await;
            }
            if let Some(rate) = now.bytes_per_second {
                tokio::time::sleep(Duration::from_secs_f64(length as f64 / rate.max(1) as f64)).await;
            }
            match (now.shared_link, counter) {
                (Some((rate, _)), Some(_)) => {
                    sleep_until(self.queue(Duration::from_secs_f64(length as f64 / rate as f64))).await;
                }
                (Some((_, delay)), None) if length < buffer.len() => tokio::time::sleep(delay).await,
                _ => {}
            }
            if let Some(counter) = counter {
                counter.fetch_add(length as u64, Ordering::Relaxed);
            }
            to.write_all(&buffer[..length]).await?;
            remaining -= length as u64;
        }
        Err(io::ErrorKind::ConnectionAborted.into())
    }
}

/// Passes each piece on this long after it came, however many are on their way.
async fn delay(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, time: Duration) -> io::Result<()> {
    let (sent, mut arriving) = tokio::sync::mpsc::unbounded_channel();
    let read = async move {
        let mut buffer = vec![0; 64 * 1024];
        while let Ok(length @ 1..) = from.read(&mut buffer).await {
            _ = sent.send((Instant::now() + time, buffer[..length].to_vec()));
        }
        _ = sent.send((Instant::now() + time, Vec::new()));
        Ok(())
    };
    let write = async {
        while let Some((due, piece)) = arriving.recv().await {
            sleep_until(due).await;
            to.write_all(&piece).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// On one thread, the connection's task cannot run between the two calls.
    #[tokio::test]
    async fn the_briefest_refusal_closes_a_connection() {
        let target = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let proxy = Proxy::start(target.local_addr().unwrap()).await.unwrap();
        let mut client = TcpStream::connect(proxy.address()).await.unwrap();
        let (mut server, _) = target.accept().await.unwrap();
        proxy.refuse(true);
        proxy.refuse(false);
        server.write_all(b"late").await.unwrap();
        assert_eq!(client.read(&mut [0; 4]).await.unwrap_or(0), 0);
    }
}
