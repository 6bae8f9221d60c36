//! A sync stream as RSocket frames in WebSocket messages, paced by credits as the JS SDK paces it.

use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, timeout_at};

use super::websocket::WebSocket;
use super::{Endpoint, LINE_LIMIT, TransportError};

const SETUP: u16 = 0x01;
const KEEPALIVE: u16 = 0x03;
const REQUEST_STREAM: u16 = 0x06;
const REQUEST_N: u16 = 0x08;
const PAYLOAD: u16 = 0x0A;
const ERROR: u16 = 0x0B;

const HAS_METADATA: u16 = 0x100;
const RESPOND: u16 = 0x80;
const FOLLOWS: u16 = 0x80;
const COMPLETE: u16 = 0x40;
const NEXT: u16 = 0x20;

const STREAM_ID: u32 = 1;
const HEADER_LEN: usize = 6;
const CREDITS: u32 = 10;
const KEEPALIVE_EVERY: Duration = Duration::from_secs(20);
const LIFETIME: Duration = Duration::from_secs(90);

pub struct Stream {
    pub socket: WebSocket,
    /// The line last handed out, or the fragments so far of the next.
    line: Vec<u8>,
    is_line_whole: bool,
    credits: u32,
    keepalive_due: Instant,
    ended: bool,
}

impl Stream {
    pub async fn open(
        endpoint: &Endpoint,
        jwt: &str,
        request: &[u8],
        deflate: bool,
    ) -> Result<Self, TransportError> {
        let mut socket = WebSocket::open(endpoint, "/sync/stream", deflate).await?;

        let millis = |time: Duration| (time.as_millis() as u32).to_be_bytes();
        let mime_type = b"\x10application/json";
        let token = metadata(&json!({ "token": format!("Bearer {jwt}") }));
        let setup: [&[u8]; _] =
            [&[0, 1, 0, 0], &millis(KEEPALIVE_EVERY), &millis(LIFETIME), mime_type, mime_type, &token];
        socket.send(&frame(0, SETUP, HAS_METADATA, &setup)).await?;
        let path = metadata(&json!({ "path": "/sync/stream" }));
        socket
            .send(&frame(STREAM_ID, REQUEST_STREAM, HAS_METADATA, &[&CREDITS.to_be_bytes(), &path, request]))
            .await?;

        let keepalive_due = Instant::now() + KEEPALIVE_EVERY;
        Ok(Self {
            socket,
            line: Vec::new(),
            is_line_whole: false,
            credits: CREDITS,
            keepalive_due,
            ended: false,
        })
    }

    pub async fn next_line(&mut self) -> Result<Option<&[u8]>, TransportError> {
        if std::mem::take(&mut self.is_line_whole) {
            self.line = Vec::new();
        }
        while !self.ended {
            let frame = self.next_frame().await?;
            let short = || TransportError::malformed("an RSocket frame is too short");
            let &[.., high, low] = frame.first_chunk::<HEADER_LEN>().ok_or_else(short)?;
            let flags = u16::from_be_bytes([high, low]);
            match flags >> 10 {
                ERROR => {
                    let text = frame.get(HEADER_LEN + 4..).ok_or_else(short)?;
                    return Err(TransportError::Refused(String::from_utf8_lossy(text).into_owned()));
                }
                PAYLOAD => self.ended = flags & COMPLETE != 0,
                _ => continue,
            }
            if flags & NEXT != 0 {
                let mut start = HEADER_LEN;
                if flags & HAS_METADATA != 0 {
                    let &[a, b, c] = frame[start..].first_chunk().ok_or_else(short)?;
                    start += 3 + u32::from_be_bytes([0, a, b, c]) as usize;
                }
                self.line.extend_from_slice(frame.get(start..).ok_or_else(short)?);
                if self.line.len() > LINE_LIMIT {
                    return Err(TransportError::malformed(format!("a line is over {LINE_LIMIT} bytes")));
                }
                if flags & FOLLOWS == 0 {
                    (self.credits, self.is_line_whole) = (self.credits.saturating_sub(1), true);
                    return Ok(Some(&self.line));
                }
            }
        }
        Ok(None)
    }

    async fn next_frame(&mut self) -> Result<Vec<u8>, TransportError> {
        if self.credits <= CREDITS / 2 {
            let grant = CREDITS - std::mem::replace(&mut self.credits, CREDITS);
            self.socket.send(&frame(STREAM_ID, REQUEST_N, 0, &[&grant.to_be_bytes()])).await?;
        }
        loop {
            if Instant::now() >= self.keepalive_due {
                self.keepalive_due = Instant::now() + KEEPALIVE_EVERY;
                self.socket.send(&frame(0, KEEPALIVE, RESPOND, &[&[0; 8]])).await?;
            }
            if let Ok(message) = timeout_at(self.keepalive_due, self.socket.next()).await {
                return message;
            }
        }
    }
}

fn frame(stream: u32, kind: u16, flags: u16, parts: &[&[u8]]) -> Vec<u8> {
    [&stream.to_be_bytes()[..], &(kind << 10 | flags).to_be_bytes(), &parts.concat()].concat()
}

fn metadata(value: &serde_json::Value) -> Vec<u8> {
    let text = value.to_string();
    [&(text.len() as u32).to_be_bytes()[1..], text.as_bytes()].concat()
}
