//! Cuts a node off from its peers while its disk hangs.
//!
//! It could still vote and answer heartbeats, but confirm no entry. The others would count it in their majority, and so never
//! make the cold start that can do without it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::disk::DiskWatch;
use crate::host::{Network, Socket};

/// A network, or one of its sockets, that works only while the disk does.
pub struct WhileDiskWorks<T> {
    pub inner: T,
    pub disk: Arc<DiskWatch>,
}

impl<T> WhileDiskWorks<T> {
    fn check(&self) -> io::Result<()> {
        if self.disk.is_absent() { Err(io::Error::other("this node's disk hangs")) } else { Ok(()) }
    }

    fn wrap(&self, inner: Box<dyn Socket>) -> Box<dyn Socket> {
        Box::new(WhileDiskWorks { inner, disk: self.disk.clone() })
    }
}

impl<N: Network> Network for WhileDiskWorks<N> {
    fn local_addr(&self) -> SocketAddr {
        self.inner.local_addr()
    }

    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Socket>, IpAddr)>> {
        Box::pin(async { self.inner.accept().await.map(|(socket, from)| (self.wrap(socket), from)) })
    }

    fn connect<'a>(&'a self, name: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Socket>>> {
        Box::pin(async move {
            self.check()?;
            Ok(self.wrap(self.inner.connect(name).await?))
        })
    }

    fn close(&self) {
        self.inner.close();
    }
}

impl AsyncRead for WhileDiskWorks<Box<dyn Socket>> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.check()?;
        Pin::new(&mut self.inner).poll_read(cx, buffer)
    }
}

impl AsyncWrite for WhileDiskWorks<Box<dyn Socket>> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.check()?;
        Pin::new(&mut self.inner).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.check()?;
        Pin::new(&mut self.inner).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(cx)
    }
}
