//! Moves numbered messages over one connection, in both directions, until it fails or falls silent.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::Lane;
use crate::host::Socket;
use crate::record;

const KEEPALIVE: Duration = Duration::from_millis(200);

/// Small messages are read and written together up to this size, and an idle buffer shrinks to it.
const BUFFER_BYTES: usize = 64 << 10;

/// A message with the number of its call, or a keepalive.
type Frame<T> = Option<(u64, T)>;

/// Returns why the connection ended.
pub async fn run<In: DeserializeOwned, Out: Serialize>(
    socket: Box<dyn Socket>,
    lane: Lane,
    outgoing: &mut mpsc::UnboundedReceiver<(u64, Out)>,
    deliver: impl FnMut(u64, In),
) -> io::Error {
    let (reader, writer) = tokio::io::split(socket);
    let Err(error) = tokio::select! {
        biased;
        ended = receive(reader, lane.patience(), deliver) => ended,
        ended = send(writer, outgoing) => ended,
    };
    error
}

async fn send<T: Serialize>(
    mut writer: impl AsyncWrite + Unpin,
    outgoing: &mut mpsc::UnboundedReceiver<(u64, T)>,
) -> io::Result<Infallible> {
    let mut buffer = Vec::new();
    loop {
        let frame: Frame<T> = match timeout(KEEPALIVE, outgoing.recv()).await {
            Ok(None) => return Err(io::Error::other("the connection is no longer needed")),
            Ok(message) => message,
            Err(_) => {
                buffer.shrink_to(BUFFER_BYTES);
                None
            }
        };
        record::encode(&frame, &mut buffer)?;
        while buffer.len() < BUFFER_BYTES
            && let Ok(message) = outgoing.try_recv()
        {
            record::encode(&Some(message), &mut buffer)?;
        }
        writer.write_all(&buffer).await?;
        writer.flush().await?;
        buffer.clear();
    }
}

async fn receive<T: DeserializeOwned>(
    mut reader: impl AsyncRead + Unpin,
    patience: Duration,
    mut deliver: impl FnMut(u64, T),
) -> io::Result<Infallible> {
    let mut buffer = Vec::new();
    loop {
        let mut taken = 0;
        let mut was_idle = false;
        while let Some(header) = buffer[taken..].first_chunk()
            && record::size(header)? <= buffer.len() - taken
        {
            let (frame, size) = record::decode::<Frame<T>>(&buffer[taken..])?;
            taken += size;
            was_idle = frame.is_none();
            if let Some((call, message)) = frame {
                deliver(call, message);
            }
        }
        buffer.drain(..taken);
        if was_idle {
            buffer.shrink_to(BUFFER_BYTES);
        }
        buffer.reserve(BUFFER_BYTES);
        match timeout(patience, reader.read_buf(&mut buffer)).await {
            Ok(Ok(0)) => return Err(io::Error::other("the peer hung up")),
            Ok(read) => read.map(drop)?,
            Err(_) => return Err(io::Error::new(io::ErrorKind::TimedOut, "the peer fell silent")),
        }
    }
}
