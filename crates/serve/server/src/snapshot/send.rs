//! Sends a snapshot's head, and then its parts a piece at a time.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Instant;

use axum::http::Version;
use bucketsync_stream::Footprint;
use bucketsync_wire::{Body, Encoding, Format};
use futures::StreamExt;
use tokio::time::timeout;

use super::admission::SnapshotPermit;
use super::cache::Written;
use super::failed;
use super::id::SnapshotId;
use super::lease::Lease;
use super::part_file::{PIECE_BYTES, block};
use crate::budget::Charge;
use crate::connection::link::Link;
use crate::connection::socket::Socket;
use crate::overload::Stage;
use crate::server::Shared;

const FILE_TYPE: &str = "application/vnd.sqlite3";
const PACKED_TYPE: &str = "application/vnd.bucketsync.packed-snapshot";
/// Pieces are read on other threads, while the last is on its way.
const PIECES_AHEAD: usize = 3;
pub const SENDING: Footprint = Footprint::own((PIECES_AHEAD + 2) * PIECE_BYTES);

pub struct Snapshot {
    pub(super) id: SnapshotId,
    /// Empty if the download resumes.
    pub(super) head: Vec<u8>,
    /// Each with the first byte to send.
    pub(super) parts: Vec<(Arc<Written>, u64)>,
    pub(super) is_packed: bool,
    pub(super) encoding: Encoding,
    pub(super) charge: Charge,
    pub(super) _place: SnapshotPermit,
    /// Last, so that an erasure waits for the parts to be dropped.
    pub(super) lease: Lease,
}

impl Snapshot {
    /// Unless all of it is sent, the connection is dropped without the response's end.
    pub async fn send(self, shared: &Shared, socket: Socket, version: Version) -> Option<()> {
        let (began, encoding) = (Instant::now(), self.encoding);
        let content_type = if self.is_packed { PACKED_TYPE } else { FILE_TYPE };
        let mut link = Link::http_with(
            socket,
            version,
            content_type,
            encoding,
            Some(("snapshot-id", &self.id.to_string())),
        );
        let mut body = Body::new(Format::default(), encoding);
        body.block(&block(&self.head, encoding));
        for (written, first) in &self.parts {
            let read = |offset| {
                let written = written.clone();
                shared.downloads.run_for(self.charge.user().clone(), began, Stage::Sent(offset), move || {
                    written.file.read(offset, encoding)
                })
            };
            let piece_after = |offset: &u64| Some((offset + 1).next_multiple_of(PIECE_BYTES as u64));
            let offsets =
                std::iter::successors(Some(*first), piece_after).take_while(|at| *at < written.summary.bytes);
            let mut pieces = futures::stream::iter(offsets).map(read).buffered(PIECES_AHEAD);
            while let Some(piece) = pieces.next().await {
                body.block(&piece.ok()?.map_err(failed).ok()?);
                self.lease.during(shared, write(shared, &mut link, &mut body)).await.ok()??;
            }
        }
        body.finish();
        self.lease.during(shared, write(shared, &mut link, &mut body)).await.ok()??;
        shared.metrics.snapshots.fetch_add(1, Relaxed);
        link.close(None).await;
        Some(())
    }
}

/// None if the client has left or stalled.
async fn write(shared: &Shared, link: &mut Link, body: &mut Body) -> Option<()> {
    shared.catch_ups.charge(body.len());
    link.queue(body.take());
    let _counted = shared.metrics.bytes_unsent.add(link.unsent());
    let flushed = poll_fn(|cx| match link.poll_end(cx) {
        Poll::Ready(_) => Poll::Ready(None),
        Poll::Pending if link.is_flushed() => Poll::Ready(Some(())),
        Poll::Pending => Poll::Pending,
    });
    let outcome = timeout(shared.timeouts.stalled, flushed).await.ok().flatten();
    shared.metrics.bytes_sent.fetch_add(link.take_written(), Relaxed);
    outcome
}
