//! Brings a server's lines to a tablet, over HTTP or WebSocket, with TLS or without.
//!
//! One process holds many thousands of these, so an idle HTTP connection owns no buffer.

mod chunked;
mod decompress;
mod endpoint;
mod http;
mod rsocket;
mod websocket;

pub use self::endpoint::{Endpoint, Trust};
pub use self::http::get;
use crate::Format;

/// Servers limit rows to 15 MiB, which escaping can multiply.
const LINE_LIMIT: usize = 128 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Encoding {
    #[default]
    Identity,
    Gzip,
    Zstd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// The server must answer in this format. It may decline to compress.
    Http(Format, Encoding),
    /// RSocket over WebSocket, which always carries BSON.
    WebSocket,
    /// The same, with an offer of `permessage-deflate`.
    DeflatedWebSocket,
}

impl Default for Transport {
    fn default() -> Self {
        Self::Http(Format::Ndjson, Encoding::Identity)
    }
}

impl Transport {
    pub fn format(self) -> Format {
        match self {
            Self::Http(format, _) => format,
            Self::WebSocket | Self::DeflatedWebSocket => Format::Bson,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The network failed, or the server went away.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The server declined, with an HTTP status or an RSocket error.
    #[error("refused: {0}")]
    Refused(String),
    /// The server sent something that no client could read.
    #[error("malformed reply: {0}")]
    Malformed(String),
}

impl TransportError {
    fn malformed(reason: impl ToString) -> Self {
        Self::Malformed(reason.to_string())
    }
}

/// An open sync stream. Dropping it cuts the connection.
pub struct Connection(Link);

enum Link {
    Http(http::Reply),
    WebSocket(Box<rsocket::Stream>),
}

impl Connection {
    /// `request` comes from [`Tablet::connect`](crate::Tablet::connect).
    pub async fn open(
        endpoint: &Endpoint,
        jwt: &str,
        request: &[u8],
        transport: Transport,
    ) -> Result<Self, TransportError> {
        Ok(Self(match transport {
            Transport::Http(format, encoding) => {
                Link::Http(http::post_stream(endpoint, jwt, request, format, encoding).await?)
            }
            Transport::WebSocket | Transport::DeflatedWebSocket => {
                let opening =
                    rsocket::Stream::open(endpoint, jwt, request, transport == Transport::DeflatedWebSocket);
                Link::WebSocket(Box::new(Box::pin(opening).await?))
            }
        }))
    }

    /// The next whole line, or `None` at a clean end of the stream. Cancel-safe over HTTP.
    pub async fn next_line(&mut self) -> Result<Option<&[u8]>, TransportError> {
        match &mut self.0 {
            Link::Http(reply) => reply.next_line().await,
            Link::WebSocket(stream) => stream.next_line().await,
        }
    }

    /// When the handshakes of TCP and TLS had ended.
    pub fn dialed_at(&self) -> std::time::SystemTime {
        match &self.0 {
            Link::Http(reply) => reply.dialed_at,
            Link::WebSocket(stream) => stream.socket.dialed_at,
        }
    }

    /// The bytes received so far, as they were on the network: framed and compressed.
    pub fn wire_bytes(&self) -> u64 {
        match &self.0 {
            Link::Http(reply) => reply.wire_bytes,
            Link::WebSocket(stream) => stream.socket.wire_bytes,
        }
    }
}
