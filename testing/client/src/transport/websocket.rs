//! A WebSocket client (RFC 6455) for binary messages, with the `permessage-deflate` (RFC 7692) that libraries lack.

use std::io::{self, ErrorKind};

use flate2::{Compress, Compression, Decompress, FlushCompress};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::decompress::Decompressor;
use super::endpoint::Socket;
use super::{Endpoint, LINE_LIMIT, TransportError};

const BINARY: u8 = 0x2;
const CLOSE: u8 = 0x8;
const FINAL: u8 = 0x80;
const COMPRESSED: u8 = 0x40;
const MASKED: u8 = 0x80;
const MASK: [u8; 4] = [0x1b, 0x2c, 0x3d, 0x4e];
const FLUSH_MARK: [u8; 4] = [0, 0, 0xff, 0xff];
/// As in Node's `ws`.
const WORTH_COMPRESSING: usize = 1024;

pub struct WebSocket {
    socket: Socket,
    input: Vec<u8>,
    /// How much of `input` has been dealt with.
    taken: usize,
    /// The fragments so far, and whether their message is compressed.
    message: (Vec<u8>, bool),
    /// If the server accepted the offer.
    inflater: Option<Decompressor>,
    pub wire_bytes: u64,
    pub dialed_at: std::time::SystemTime,
}

impl WebSocket {
    pub async fn open(endpoint: &Endpoint, path: &str, deflate: bool) -> Result<Self, TransportError> {
        let Endpoint { authority, prefix, .. } = endpoint;
        let offer = if deflate {
            "Sec-WebSocket-Extensions: permessage-deflate; client_max_window_bits\r\n"
        } else {
            ""
        };
        let request = format!(
            "GET {prefix}{path} HTTP/1.1\r\nHost: {authority}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: YnVja2V0c3luYy1jbGllbg==\r\n{offer}\r\n"
        );
        let (socket, input, message) = (endpoint.dial().await?, Vec::new(), Default::default());
        let dialed_at = std::time::SystemTime::now();
        let mut this = Self { socket, input, taken: 0, message, inflater: None, wire_bytes: 0, dialed_at };
        this.write(request.as_bytes()).await?;
        loop {
            this.read().await?;
            let mut headers = [httparse::EMPTY_HEADER; 32];
            let mut reply = httparse::Response::new(&mut headers);
            let httparse::Status::Complete(len) =
                reply.parse(&this.input).map_err(TransportError::malformed)?
            else {
                continue;
            };
            if reply.code != Some(101) {
                let (status, reason) = (reply.code.unwrap_or_default(), reply.reason.unwrap_or_default());
                return Err(TransportError::Refused(format!("{status} {reason}")));
            }
            if reply.headers.iter().any(|header| header.name.eq_ignore_ascii_case("sec-websocket-extensions"))
            {
                if !deflate {
                    return Err(TransportError::malformed("an extension was accepted but not offered"));
                }
                this.inflater = Some(Decompressor::Gzip(Box::new(Decompress::new(false))));
            }
            this.taken = len;
            return Ok(this);
        }
    }

    pub async fn send(&mut self, message: &[u8]) -> io::Result<()> {
        let (mut first, mut payload) = (FINAL | BINARY, message.to_vec());
        if self.inflater.is_some() && message.len() >= WORTH_COMPRESSING {
            (first, payload) = (first | COMPRESSED, Vec::with_capacity(2 * message.len()));
            Compress::new(Compression::fast(), false).compress_vec(
                message,
                &mut payload,
                FlushCompress::Sync,
            )?;
            payload.truncate(payload.len() - FLUSH_MARK.len());
        }
        let mut frame = match payload.len() {
            len @ ..126 => vec![first, MASKED | len as u8],
            len @ ..65_536 => [&[first, MASKED | 126][..], &(len as u16).to_be_bytes()].concat(),
            len => [&[first, MASKED | 127][..], &(len as u64).to_be_bytes()].concat(),
        };
        frame.extend(MASK);
        frame.extend(payload.iter().zip(MASK.iter().cycle()).map(|(byte, mask)| byte ^ mask));
        self.write(&frame).await
    }

    /// The next binary message. It is cancel-safe.
    pub async fn next(&mut self) -> Result<Vec<u8>, TransportError> {
        loop {
            let Some((first, payload, frame_len)) = frame(&self.input[self.taken..]) else {
                self.read().await?;
                continue;
            };
            self.taken += frame_len;
            match first & 0xf {
                CLOSE => return Err(io::Error::from(ErrorKind::ConnectionAborted).into()),
                control if control > CLOSE => continue,
                _ => self.message.0.extend_from_slice(payload),
            }
            self.message.1 |= first & COMPRESSED != 0;
            if first & FINAL != 0 {
                let (compressed, true) = &self.message else {
                    return Ok(std::mem::take(&mut self.message).0);
                };
                let unexpected = || TransportError::malformed("a message is compressed without agreement");
                let (inflater, mut message) = (self.inflater.as_mut().ok_or_else(unexpected)?, Vec::new());
                inflater.feed(&[&compressed[..], &FLUSH_MARK].concat(), &mut message)?;
                self.message = Default::default();
                return Ok(message);
            }
        }
    }

    async fn read(&mut self) -> Result<(), TransportError> {
        self.input.drain(..std::mem::take(&mut self.taken));
        if self.input.len() + self.message.0.len() > LINE_LIMIT {
            return Err(TransportError::malformed(format!("a message is over {LINE_LIMIT} bytes")));
        }
        if self.input.is_empty() {
            self.input = Vec::new();
        }
        self.input.reserve(4096);
        match self.socket.read_buf(&mut self.input).await? {
            0 => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
            count => self.wire_bytes += count as u64,
        }
        Ok(())
    }

    async fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.socket.write_all(bytes).await?;
        self.socket.flush().await
    }
}

/// The first byte, the payload and the whole length of the frame at the start of `input`, if it has all come.
fn frame(input: &[u8]) -> Option<(u8, &[u8], usize)> {
    let (&[first, second], rest) = input.split_first_chunk()?;
    let (len, start) = match second {
        126 => (u16::from_be_bytes(*rest.first_chunk()?).into(), 4),
        127 => (u64::from_be_bytes(*rest.first_chunk()?) as usize, 10),
        short => (short.into(), 2),
    };
    Some((first, input[start..].get(..len)?, start + len))
}
