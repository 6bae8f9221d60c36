//! The line that begins a round, and tells the tablet what its checkpoint holds.

use bucketsync_model::{OpId, WireId};
use bucketsync_wire::{Body, BucketEntry, Line, StreamEntry, StreamError};

use crate::buckets::Buckets;
use crate::grants::Grants;

/// What the tablet has yet to hear of the checkpoint aimed at.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum News {
    /// Only its buckets' entries, if any changed.
    Entries,
    /// That it exists, even if no entry changed.
    Checkpoint,
    /// Everything, with the list of streams.
    Everything,
}

pub(crate) struct Announcement<'a> {
    pub news: News,
    pub checkpoint: OpId,
    pub write_checkpoint: Option<u64>,
    pub buckets: &'a Buckets,
    pub lost: &'a [String],
    pub grants: &'a Grants,
}

impl Announcement<'_> {
    /// Returns false if there is nothing to say.
    pub fn write(self, body: &mut Body) -> bool {
        let Self { news, checkpoint, write_checkpoint, buckets, lost, grants } = self;
        let (last_op_id, named) = (checkpoint.wire(), buckets.to_announce(news == News::Everything));
        let entries: Vec<_> = named.iter().map(|(bucket, name)| buckets.entry(bucket, name)).collect();
        if news == News::Everything {
            write_whole(body, last_op_id, write_checkpoint, &entries, grants);
        } else if news == News::Checkpoint || !entries.is_empty() || !lost.is_empty() {
            let removed: Vec<_> = lost.iter().map(String::as_str).collect();
            body.line(&Line::CheckpointDiff {
                last_op_id,
                write_checkpoint,
                updated: &entries,
                removed: &removed,
            });
        } else {
            return false;
        }
        true
    }
}

/// The line that replaces all that the tablet has been told.
pub(crate) fn write_whole(
    body: &mut Body,
    last_op_id: WireId,
    write_checkpoint: Option<u64>,
    buckets: &[BucketEntry],
    grants: &Grants,
) {
    let statuses = grants.streams();
    let error = |each: &_| {
        let &bucketsync_rules::SubscriptionError { subscription, message } = each;
        StreamError { subscription, message }
    };
    let errors: Vec<Vec<_>> =
        statuses.iter().map(|status| status.errors.iter().map(error).collect()).collect();
    let streams = statuses.iter().zip(&errors);
    let streams: Vec<_> = streams
        .map(|(status, errors)| StreamEntry { name: status.name, is_default: status.is_default, errors })
        .collect();
    body.line(&Line::Checkpoint { last_op_id, write_checkpoint, buckets, streams: &streams });
}
