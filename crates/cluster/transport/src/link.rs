//! Moves numbered messages over one connection, in both directions, until it fails or falls silent.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{Instant, timeout};

use crate::Socket;
use crate::codec::{self, Decoded};
use crate::failure_detector::ConnectionWatch;

/// Small messages are read and written together up to this size, and an idle buffer shrinks to it.
const BUFFER_BYTES: usize = 64 << 10;

/// Other tasks get a turn after this much has been moved.
const PIECE_BYTES: usize = 1 << 20;

/// Copying and checksumming more than this takes long enough to delay heartbeats, so it is done off the
/// runtime. It is more than a batch of ordinary entries.
const LARGE_BYTES: usize = 4 << 20;

/// Returns why the connection ended.
pub async fn run<In: DeserializeOwned + Send + 'static, Out: Serialize + Send + 'static>(
    socket: Box<dyn Socket>,
    watch: &ConnectionWatch,
    outgoing: &mut mpsc::UnboundedReceiver<(u64, Out)>,
    deliver: impl FnMut(u64, Decoded<In>),
) -> io::Error {
    let (reader, writer) = tokio::io::split(socket);
    let Err(error) = tokio::select! {
        biased;
        ended = receive(reader, watch, deliver) => ended,
        ended = send(writer, watch.class().keepalive(), outgoing) => ended,
    };
    error
}

async fn send<T: Serialize + Send + 'static>(
    mut writer: impl AsyncWrite + Unpin,
    interval: Duration,
    outgoing: &mut mpsc::UnboundedReceiver<(u64, T)>,
) -> io::Result<Infallible> {
    let mut buffer = Vec::new();
    loop {
        match timeout(interval, outgoing.recv()).await {
            Ok(None) => return Err(io::Error::other("the connection is no longer needed")),
            Ok(Some((call, message))) if codec::message_size(&message)? > LARGE_BYTES => {
                write(&mut writer, &buffer).await?;
                buffer.clear();
                send_large(&mut writer, interval, call, message).await?;
                continue;
            }
            Ok(Some((call, message))) => codec::append_message(call, &message, &mut buffer)?,
            Err(_) => {
                buffer.shrink_to(BUFFER_BYTES);
                codec::append_keepalive(&mut buffer)?;
            }
        }
        if buffer.len() >= BUFFER_BYTES || outgoing.is_empty() {
            write(&mut writer, &buffer).await?;
            buffer.clear();
        }
    }
}

async fn send_large<T: Serialize + Send + 'static>(
    writer: &mut (impl AsyncWrite + Unpin),
    interval: Duration,
    call: u64,
    message: T,
) -> io::Result<()> {
    let mut keepalive = Vec::new();
    codec::append_keepalive(&mut keepalive)?;
    let mut encoding = spawn_blocking(move || {
        let mut bytes = Vec::with_capacity(BUFFER_BYTES + codec::message_size(&message)?);
        codec::append_message(call, &message, &mut bytes).map(|()| bytes)
    });
    loop {
        match timeout(interval, &mut encoding).await {
            Ok(bytes) => return write(writer, &bytes??).await,
            Err(_) => write(writer, &keepalive).await?,
        }
    }
}

async fn write(writer: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    for (nth, piece) in bytes.chunks(PIECE_BYTES).enumerate() {
        if nth > 0 {
            yield_now().await;
        }
        writer.write_all(piece).await?;
    }
    writer.flush().await
}

async fn receive<T: DeserializeOwned + Send + 'static>(
    mut reader: impl AsyncRead + Unpin,
    watch: &ConnectionWatch,
    mut deliver: impl FnMut(u64, Decoded<T>),
) -> io::Result<Infallible> {
    let mut buffer = Vec::new();
    loop {
        let (mut taken, mut was_idle) = (0, false);
        while let Some(size) = buffer[taken..].first_chunk().map(codec::frame_size).transpose()?
            && size <= buffer.len() - taken
        {
            let decode = move |bytes: &[u8]| codec::read_frame(&bytes[taken..]);
            let frame = if size > LARGE_BYTES {
                let rest = buffer.split_off(taken + size);
                let bytes = std::mem::replace(&mut buffer, rest);
                taken = 0;
                spawn_blocking(move || decode(&bytes)).await??
            } else {
                taken += size;
                decode(&buffer)?
            };
            was_idle = frame.is_none();
            if let Some((call, message)) = frame {
                deliver(call, message);
            }
        }
        buffer.drain(..taken);
        if was_idle {
            buffer.shrink_to(BUFFER_BYTES);
        }
        let expected = buffer.first_chunk().map_or(Ok(0), codec::frame_size)?;
        buffer.reserve((expected + BUFFER_BYTES).saturating_sub(buffer.len()));
        if buffer.len() > PIECE_BYTES {
            yield_now().await;
        }
        let since = Instant::now();
        tokio::select! {
            biased;
            read = reader.read_buf(&mut buffer) => match read? {
                0 => return Err(io::Error::other("the peer hung up")),
                _ => watch.hear(since),
            },
            () = watch.silence(since) => {
                return Err(io::Error::new(io::ErrorKind::TimedOut, "the peer fell silent"));
            }
        }
    }
}
