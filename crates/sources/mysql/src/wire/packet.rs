//! The framing of MySQL's client protocol, and the encodings inside its packets.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Error, Result};

/// A longer payload goes on in further frames.
const FULL_FRAME: usize = 0xFF_FFFF;
/// The most that MySQL sends: `max_allowed_packet` at its highest, and an event's header.
const MAX_PACKET: usize = (1 << 30) + 1024;
const READ_BYTES: usize = 128 << 10;
const NULL: u8 = 0xFB;

pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

/// Up to 16 MB of a packet.
pub struct Frame {
    pub bytes: Bytes,
    pub is_last: bool,
}

pub struct Packets<S = Box<dyn Socket>> {
    socket: S,
    input: BytesMut,
    /// The full frames of a packet that has not ended.
    unfinished: BytesMut,
    sequence: u8,
}

impl<S: Socket> Packets<S> {
    pub fn new(socket: S, sequence: u8) -> Self {
        Self { socket, input: BytesMut::new(), unfinished: BytesMut::new(), sequence }
    }

    /// For a change to TLS. What has been read and not used is dropped.
    pub fn into_parts(self) -> (S, u8) {
        (self.socket, self.sequence)
    }

    /// The next frame, if it has arrived.
    pub fn frame(&mut self) -> Option<Frame> {
        let &[a, b, c, sequence] = self.input.first_chunk()?;
        let length = u32::from_le_bytes([a, b, c, 0]) as usize;
        if self.input.len() < 4 + length {
            self.input.reserve(4 + length - self.input.len());
            return None;
        }
        self.input.advance(4);
        self.sequence = sequence.wrapping_add(1);
        Some(Frame { bytes: self.input.split_to(length).freeze(), is_last: length < FULL_FRAME })
    }

    /// The next packet, if it has arrived.
    pub fn buffered(&mut self) -> Result<Option<Bytes>> {
        while let Some(Frame { bytes, is_last }) = self.frame() {
            if is_last && self.unfinished.is_empty() {
                return Ok(Some(bytes));
            }
            if self.unfinished.len() + bytes.len() > MAX_PACKET {
                return Err(Error::protocol("a packet is larger than 1 GB"));
            }
            self.unfinished.extend_from_slice(&bytes);
            if is_last {
                return Ok(Some(std::mem::take(&mut self.unfinished).freeze()));
            }
        }
        Ok(None)
    }

    /// Waits for more bytes. Nothing is lost if it is cancelled.
    pub async fn fill(&mut self) -> Result<()> {
        if self.input.capacity() - self.input.len() < READ_BYTES / 8 {
            self.input.reserve(READ_BYTES);
        }
        match self.socket.read_buf(&mut self.input).await.map_err(lost)? {
            0 => Err(Error::Transient("MySQL has closed the connection".into())),
            _ => Ok(()),
        }
    }

    pub async fn read(&mut self) -> Result<Bytes> {
        loop {
            if let Some(packet) = self.buffered()? {
                return Ok(packet);
            }
            self.fill().await?;
        }
    }

    /// Starts an exchange.
    pub async fn command(&mut self, code: u8, body: &[u8]) -> Result<()> {
        self.sequence = 0;
        self.write(&[&[code], body].concat()).await
    }

    pub async fn write(&mut self, payload: &[u8]) -> Result<()> {
        let mut out = Vec::with_capacity(payload.len() + 8);
        let closing = payload.len().is_multiple_of(FULL_FRAME).then_some(&[][..]);
        for frame in payload.chunks(FULL_FRAME).chain(closing) {
            out.put_uint_le(frame.len() as u64, 3);
            out.put_u8(self.sequence);
            out.put_slice(frame);
            self.sequence = self.sequence.wrapping_add(1);
        }
        self.socket.write_all(&out).await.map_err(lost)?;
        self.socket.flush().await.map_err(lost)
    }
}

pub fn lost(error: io::Error) -> Error {
    Error::Transient(format!("the connection to MySQL failed: {error}"))
}

/// Reads that fail, and never panic, on input that is too short.
pub trait Take<'a> {
    fn bytes(&mut self, count: usize) -> Result<&'a [u8]>;

    /// Of up to 8 bytes, with the lowest first.
    fn little(&mut self, count: usize) -> Result<u64> {
        Ok(self.bytes(count)?.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    fn big(&mut self, count: usize) -> Result<u64> {
        Ok(self.bytes(count)?.iter().fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    /// The protocol's length-encoded integer.
    fn length(&mut self) -> Result<usize> {
        Ok(match self.little(1)? {
            0xFC => self.little(2)?,
            0xFD => self.little(3)?,
            0xFE => self.little(8)?,
            small => small,
        } as usize)
    }

    /// Bytes after a length that takes `width` bytes.
    fn prefixed(&mut self, width: usize) -> Result<&'a [u8]> {
        let length = self.little(width)?;
        self.bytes(length as usize)
    }

    /// Bytes after a length-encoded integer.
    fn counted(&mut self) -> Result<&'a [u8]> {
        let length = self.length()?;
        self.bytes(length)
    }
}

impl<'a> Take<'a> for &'a [u8] {
    #[inline]
    fn bytes(&mut self, count: usize) -> Result<&'a [u8]> {
        self.split_off(..count).ok_or_else(|| Error::protocol("a message ends too early"))
    }
}

/// The fields of a row of a query's result. It ends early if the row does.
pub fn fields(mut row: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    std::iter::from_fn(move || match row.first()? {
        &NULL => row.bytes(1).ok().map(|_| None),
        _ => row.counted().ok().map(Some),
    })
}
