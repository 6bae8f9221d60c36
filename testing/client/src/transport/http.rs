//! One HTTP/1.1 request a connection, and its reply cut into lines.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Poll, ready};
use std::time::SystemTime;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadBuf};

use super::chunked::Framing;
use super::decompress::Decompressor;
use super::endpoint::Socket;
use super::{Encoding, Endpoint, TransportError};
use crate::Format;

const HEAD_LIMIT: usize = 64 << 10;
const READ_SIZE: usize = 64 << 10;
const NDJSON: &str = "application/x-ndjson";
const BSON: &str = "application/vnd.powersync.bson-stream";

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_SIZE]);
}

/// Fetches `path` with a bearer token, and returns the body of a 200 reply.
pub async fn get(endpoint: &Endpoint, path: &str, token: &str) -> Result<Vec<u8>, TransportError> {
    let request = request_head("GET", endpoint, path, token)? + "\r\n";
    Reply::to(endpoint, request.into_bytes()).await?.into_body().await
}

pub async fn post_stream(
    endpoint: &Endpoint,
    jwt: &str,
    body: &[u8],
    format: Format,
    encoding: Encoding,
) -> Result<Reply, TransportError> {
    let accept = match format {
        Format::Ndjson => NDJSON,
        Format::Bson => BSON,
    };
    let encoding = match encoding {
        Encoding::Identity => "identity",
        Encoding::Gzip => "gzip",
        Encoding::Zstd => "zstd",
    };
    let mut request = format!(
        "{}Accept: {accept}\r\nAccept-Encoding: {encoding}\r\nContent-Type: application/json\r\n\
         Content-Length: {}\r\n\r\n",
        request_head("POST", endpoint, "/sync/stream", jwt)?,
        body.len()
    )
    .into_bytes();
    request.extend_from_slice(body);
    let reply = Reply::to(endpoint, request).await?;
    if reply.format != format {
        return Err(TransportError::malformed(format!("the content type is not {accept}")));
    }
    Ok(reply)
}

fn request_head(method: &str, endpoint: &Endpoint, path: &str, token: &str) -> io::Result<String> {
    if path.contains([' ', '\r', '\n']) || token.contains(['\r', '\n']) {
        return Err(io::Error::new(ErrorKind::InvalidInput, "the path or the token would break the request"));
    }
    let Endpoint { authority, prefix, .. } = endpoint;
    Ok(format!("{method} {prefix}{path} HTTP/1.1\r\nHost: {authority}\r\nAuthorization: Bearer {token}\r\n"))
}

/// A reply with status 200, whose head has been read.
pub struct Reply {
    socket: Socket,
    format: Format,
    framing: Framing,
    decompressor: Decompressor,
    /// Decoded bytes. Those before `taken` have been handed out, and those before `scanned` hold no later newline.
    body: Vec<u8>,
    taken: usize,
    scanned: usize,
    pub wire_bytes: u64,
    pub dialed_at: SystemTime,
}

impl Reply {
    async fn to(endpoint: &Endpoint, request: Vec<u8>) -> Result<Self, TransportError> {
        let (mut socket, dialed_at) = (endpoint.dial().await?, SystemTime::now());
        socket.write_all(&request).await?;
        socket.flush().await?;
        let mut received = request;
        received.clear();
        let head = loop {
            received.reserve(1024);
            if socket.read_buf(&mut received).await? == 0 {
                return Err(io::Error::from(ErrorKind::UnexpectedEof).into());
            }
            if let Some(head) = Head::parse(&received)? {
                break head;
            }
        };
        let mut reply = Self {
            socket,
            format: head.format,
            framing: head.framing,
            decompressor: Decompressor::new(head.encoding),
            body: Vec::new(),
            taken: 0,
            scanned: 0,
            wire_bytes: head.len as u64,
            dialed_at,
        };
        reply.decode(&received[head.len..])?;
        if head.status != 200 {
            let body = reply.into_body().await.unwrap_or_default();
            let reason = String::from_utf8_lossy(&body[..body.len().min(300)]);
            return Err(TransportError::Refused(format!("{} {}", head.status, reason.trim())));
        }
        Ok(reply)
    }

    async fn into_body(mut self) -> Result<Vec<u8>, TransportError> {
        while self.framing != Framing::Ended {
            self.read().await?;
        }
        Ok(self.body)
    }

    pub async fn next_line(&mut self) -> Result<Option<&[u8]>, TransportError> {
        loop {
            if let Some(end) = self.line_end()? {
                let start = std::mem::replace(&mut self.taken, end);
                self.scanned = end;
                return Ok(Some(&self.body[start..end]));
            }
            self.body.drain(..std::mem::take(&mut self.taken));
            self.scanned = self.body.len();
            if self.body.is_empty() {
                self.body = Vec::new();
            }
            match self.framing {
                Framing::Ended if self.body.is_empty() => return Ok(None),
                Framing::Ended => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
                _ => self.read().await?,
            }
        }
    }

    fn line_end(&self) -> Result<Option<usize>, TransportError> {
        match (self.format, self.body[self.taken..].first_chunk()) {
            (Format::Ndjson, _) => {
                Ok(memchr::memchr(b'\n', &self.body[self.scanned..]).map(|at| self.scanned + at + 1))
            }
            (Format::Bson, None) => Ok(None),
            (Format::Bson, Some(&length)) => match i32::from_le_bytes(length) {
                ..5 => Err(TransportError::malformed("bad BSON length")),
                length => Ok(Some(self.taken + length as usize).filter(|&end| end <= self.body.len())),
            },
        }
    }

    /// Waits for the socket, and decodes what it has.
    async fn read(&mut self) -> Result<(), TransportError> {
        poll_fn(|context| {
            READ_BUFFER.with_borrow_mut(|buffer| {
                let mut buffer = ReadBuf::new(buffer);
                ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
                match buffer.filled() {
                    [] if self.framing == Framing::UntilClose => self.framing = Framing::Ended,
                    [] => return Poll::Ready(Err(io::Error::from(ErrorKind::UnexpectedEof).into())),
                    received => self.decode(received)?,
                }
                Poll::Ready(Ok(()))
            })
        })
        .await
    }

    fn decode(&mut self, mut input: &[u8]) -> Result<(), TransportError> {
        self.wire_bytes += input.len() as u64;
        while let Some(piece) = self.framing.next_piece(&mut input)? {
            self.decompressor.feed(piece, &mut self.body)?;
        }
        Ok(())
    }
}

struct Head {
    len: usize,
    status: u16,
    format: Format,
    encoding: Encoding,
    framing: Framing,
}

impl Head {
    fn parse(bytes: &[u8]) -> Result<Option<Self>, TransportError> {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut response = httparse::Response::new(&mut headers);
        let len = match response.parse(bytes).map_err(TransportError::malformed)? {
            httparse::Status::Complete(len) => len,
            httparse::Status::Partial if bytes.len() < HEAD_LIMIT => return Ok(None),
            httparse::Status::Partial => return Err(TransportError::malformed("the head is too long")),
        };
        let header = |name: &str| {
            let header = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
            std::str::from_utf8(header.value).ok()
        };
        let framing = match (header("transfer-encoding"), header("content-length")) {
            (Some(_), _) => Framing::CHUNKED,
            (None, Some("0")) => Framing::Ended,
            (None, Some(length)) => {
                Framing::Sized { left: length.parse().map_err(TransportError::malformed)? }
            }
            (None, None) => Framing::UntilClose,
        };
        let encoding = match header("content-encoding") {
            None | Some("identity") => Encoding::Identity,
            Some("gzip") => Encoding::Gzip,
            Some("zstd") => Encoding::Zstd,
            Some(other) => {
                return Err(TransportError::malformed(format!("unknown content encoding {other}")));
            }
        };
        // The stock clients compare this exactly, and read anything else as NDJSON.
        let format = if header("content-type") == Some(BSON) { Format::Bson } else { Format::Ndjson };
        Ok(Some(Self { len, status: response.code.unwrap_or_default(), format, encoding, framing }))
    }
}
