//! A socket to one address of Postgres: TCP, TLS over TCP, or a Unix socket.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use bytes::BytesMut;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};

use super::tls;
use crate::{ConnectOptions, Error, Result, SslMode};

/// How long the peer's kernel may leave packets unanswered.
const LINK_TIMEOUT: Duration = Duration::from_secs(15);

const UNREACHABLE: &str = "the host does not answer";

fn failure_to_connect(error: io::Error) -> Error {
    use io::ErrorKind::{HostUnreachable, NetworkDown, NetworkUnreachable, TimedOut};
    match error.kind() {
        HostUnreachable | NetworkDown | NetworkUnreachable | TimedOut => {
            Error::Connection(format!("{UNREACHABLE}: {error}"))
        }
        _ => error.into(),
    }
}

/// Whether it was the network that failed, so that a server may well run there.
pub(super) fn is_unreachable(error: &Error) -> bool {
    matches!(error, Error::Connection(why) if why.starts_with(UNREACHABLE))
}

pub(super) trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {
    fn raw(&self) -> SockRef<'_>;

    /// Moves it from the runtime that opened it to the current one.
    fn adopt(&mut self) -> io::Result<()>;

    /// What ties a SCRAM login to this server's certificate, if anything can.
    fn channel_binding(&self) -> Option<Vec<u8>> {
        None
    }
}

impl Socket for TcpStream {
    fn raw(&self) -> SockRef<'_> {
        self.into()
    }

    fn adopt(&mut self) -> io::Result<()> {
        Self::from_std(self.raw().try_clone()?.into()).map(|adopted| *self = adopted)
    }
}

impl Socket for UnixStream {
    fn raw(&self) -> SockRef<'_> {
        self.into()
    }

    fn adopt(&mut self) -> io::Result<()> {
        Self::from_std(self.raw().try_clone()?.into()).map(|adopted| *self = adopted)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Endpoint {
    Tcp { host: String, address: SocketAddr },
    Unix(PathBuf),
}

impl Endpoint {
    pub(super) fn is_ipv6(&self) -> bool {
        matches!(self, Self::Tcp { address, .. } if address.is_ipv6())
    }

    /// A socket that is ready for the startup message. As in libpq, a Unix socket is never encrypted.
    pub(super) async fn open(&self, options: &ConnectOptions) -> Result<Box<dyn Socket>> {
        let (host, address) = match self {
            Self::Unix(path) => return Ok(Box::new(UnixStream::connect(path).await?)),
            Self::Tcp { host, address } => (host, address),
        };
        let mut tcp = TcpStream::connect(address).await.map_err(failure_to_connect)?;
        tcp.set_nodelay(true)?;
        let probes = TcpKeepalive::new().with_time(LINK_TIMEOUT / 3).with_interval(LINK_TIMEOUT / 3);
        tcp.raw().set_tcp_keepalive(&probes)?;
        #[cfg(target_os = "linux")]
        tcp.raw().set_tcp_user_timeout(Some(LINK_TIMEOUT))?;
        if options.ssl_mode == SslMode::Disable {
            return Ok(Box::new(tcp));
        }

        let mut request = BytesMut::new();
        postgres_protocol::message::frontend::ssl_request(&mut request);
        tcp.write_all(&request).await?;
        // Exactly one byte, so that nothing sent before the handshake can pass for encrypted.
        match tcp.read_u8().await? {
            b'S' => Ok(Box::new(tls::handshake(tcp, host, options).await?)),
            b'N' if options.ssl_mode == SslMode::Prefer => {
                tracing::warn!(host, "Postgres does not offer TLS; continuing in plain text");
                Ok(Box::new(tcp))
            }
            b'N' => Err(Error::Config(
                "Postgres does not offer TLS; set ssl = on there, or the key sslmode: disable on a trusted network"
                    .into(),
            )),
            b'E' => Err(Error::Connection("the server cannot take a connection now".into())),
            _ => Err(Error::Config(format!("{host} port {} is not Postgres", address.port()))),
        }
    }
}
