//! Hands a logged-in connection to the SQL driver, so that every kind of connection logs in by the same code.
//!
//! The driver always begins with a startup of its own. That message is dropped, and answered here.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Buf;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config, NoTls};
use tokio_util::task::AbortOnDropHandle;

use super::Connection;
use super::socket::Socket;
use crate::Result;

/// AuthenticationOk, then ReadyForQuery.
const WELCOME: &[u8] = b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I";

impl Connection {
    /// The connection must be idle. It closes when the handle is dropped.
    pub async fn into_client(self) -> Result<(Client, AbortOnDropHandle<Result<(), tokio_postgres::Error>>)> {
        let socket = LoggedIn { socket: self.socket, welcome: WELCOME };
        let (client, driver) =
            Config::new().user("").ssl_mode(SslMode::Disable).connect_raw(socket, NoTls).await?;
        Ok((client, AbortOnDropHandle::new(tokio::spawn(driver))))
    }
}

struct LoggedIn {
    socket: Box<dyn Socket>,
    /// What the driver has yet to read of [`WELCOME`]. Until it has, all that it writes is its startup.
    welcome: &'static [u8],
}

impl AsyncRead for LoggedIn {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match self.welcome.has_remaining() {
            true => Pin::new(&mut self.welcome).poll_read(cx, out),
            false => Pin::new(&mut self.socket).poll_read(cx, out),
        }
    }
}

impl AsyncWrite for LoggedIn {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match self.welcome.has_remaining() {
            true => Poll::Ready(Ok(bytes.len())),
            false => Pin::new(&mut self.socket).poll_write(cx, bytes),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
