//! The way to other nodes: TCP, or a simulation's stand-in.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

/// A reliable, ordered connection.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// The peer port, and the way to other nodes' ports.
pub trait Network: Send + Sync {
    fn local_addr(&self) -> SocketAddr;
    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Socket>, IpAddr)>>;
    fn connect<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Socket>>>;
    /// Frees the port.
    fn close(&self);
}

pub struct Tcp {
    listener: Mutex<Option<Arc<TcpListener>>>,
    address: SocketAddr,
}

impl Tcp {
    /// Must be called inside the runtime that will accept.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        Ok(Self { listener: Mutex::new(Some(Arc::new(TcpListener::from_std(listener)?))), address })
    }
}

fn without_delay(stream: TcpStream) -> io::Result<Box<dyn Socket>> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    put_ahead_of_downloads(&stream);
    Ok(Box::new(stream))
}

/// Marks a peer's packets as more urgent than tablets'. A sandbox may refuse either option, and the connection works
/// without them.
#[cfg(target_os = "linux")]
fn put_ahead_of_downloads(stream: &TcpStream) {
    /// `TC_PRIO_INTERACTIVE`, the highest that needs no privilege. This machine's queue sends such packets first, if it
    /// has bands.
    const PRIORITY: u32 = 6;
    let socket = socket2::SockRef::from(stream);
    let _ = socket.set_priority(PRIORITY);
    // Otherwise each loss in a row doubles the wait, and a few of them would silence a heartbeat for seconds.
    let _ = socket.set_tcp_thin_linear_timeouts(true);
}

impl Network for Tcp {
    fn local_addr(&self) -> SocketAddr {
        self.address
    }

    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Socket>, IpAddr)>> {
        Box::pin(async {
            let listener = self.listener.lock().clone().ok_or(io::ErrorKind::NotConnected)?;
            let (stream, from) = listener.accept().await?;
            Ok((without_delay(stream)?, from.ip().to_canonical()))
        })
    }

    fn connect<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Socket>>> {
        Box::pin(async move { without_delay(TcpStream::connect(name).await?) })
    }

    fn close(&self) {
        self.listener.lock().take();
    }
}
