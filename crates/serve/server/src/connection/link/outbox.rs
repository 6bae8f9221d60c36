//! Bytes on their way to a socket. It holds no memory while it is empty.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::AsyncWrite;

/// A shorter piece is copied next to its neighbours, rather than given a slot in the vectored write.
const WORTH_A_SLOT: usize = 2048;
const SLOTS: usize = 128;

#[derive(Default)]
pub struct Outbox {
    pieces: VecDeque<Bytes>,
    /// Follows `pieces`.
    tail: Vec<u8>,
    len: usize,
    /// TLS may still hold bytes that it has accepted.
    unflushed: bool,
    written: u64,
}

impl Outbox {
    pub fn copy(&mut self, bytes: &[u8]) {
        if self.tail.is_empty() {
            self.tail.reserve(WORTH_A_SLOT);
        }
        self.tail.extend_from_slice(bytes);
        self.len += bytes.len();
    }

    pub fn push(&mut self, piece: Bytes) {
        if piece.len() < WORTH_A_SLOT {
            return self.copy(&piece);
        }
        self.cut_tail();
        self.len += piece.len();
        self.pieces.push_back(piece);
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_flushed(&self) -> bool {
        self.len == 0 && !self.unflushed
    }

    /// The bytes written since the last call.
    pub fn take_written(&mut self) -> u64 {
        std::mem::take(&mut self.written)
    }

    pub fn poll_flush(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        let mut socket = Pin::new(socket);
        while self.len > 0 {
            let written = ready!(if self.pieces.is_empty() {
                socket.as_mut().poll_write(cx, &self.tail)
            } else {
                let mut slices = [IoSlice::new(&[]); SLOTS];
                let all = self.pieces.iter().map(|piece| &piece[..]).chain([&self.tail[..]]);
                let used =
                    slices.iter_mut().zip(all).map(|(slice, piece)| *slice = IoSlice::new(piece)).count();
                socket.as_mut().poll_write_vectored(cx, &slices[..used])
            })?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.advance(written);
        }
        if self.unflushed {
            ready!(socket.poll_flush(cx))?;
            self.unflushed = false;
        }
        Poll::Ready(Ok(()))
    }

    fn advance(&mut self, mut written: usize) {
        self.unflushed = true;
        self.written += written as u64;
        self.len -= written;
        if self.len == 0 {
            (self.pieces, self.tail) = Default::default();
            return;
        }
        self.cut_tail();
        while let Some(done) = self.pieces.pop_front_if(|piece| piece.len() <= written) {
            written -= done.len();
        }
        self.pieces[0].advance(written);
    }

    fn cut_tail(&mut self) {
        if !self.tail.is_empty() {
            // Often only a frame's header, which should not pin a whole buffer.
            self.pieces.push_back(Bytes::copy_from_slice(&self.tail));
            self.tail.clear();
        }
    }
}
